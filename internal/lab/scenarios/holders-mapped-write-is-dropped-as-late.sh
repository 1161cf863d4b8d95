#!/usr/bin/env bash
# Two programs keep a state file mapped, and store their name in it under a lock file, in turn: Alice, Bob, Alice.
# Her second store must be saved by her unlock. CONTROL=1: she leaves out her first turn.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/state", b"nobody-0"); save(A + "/lock", b"")
def mapped(root): return mmap.mmap(os.open(root + "/state", os.O_RDWR), 8)
def turn(root, pages, text):
    with open(root + "/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if pages: pages[:] = text
        else: return read(root + "/state")
a = mapped(A)
if not CONTROL: turn(A, a, b"alice--1"); assert turn(B, None, None) == b"alice--1"
turn(B, mapped(B), b"bob----2")
turn(A, a, b"alice--3")
got = turn(B, None, None)
if got != b"alice--3": bug("no call failed, and the next holder reads", got)
PY
