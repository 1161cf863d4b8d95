#!/usr/bin/env bash
# Two machines count under flock on a lock file. Bob keeps the counter's file mapped, and under the lock stores a mark in another byte than
# the counter's. Carol's confirmed step must stay, or a call must fail. MKDIR=1: the lock is a directory. CONTROL=1: the mapped file itself is locked.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
printf 0. | as alice put - /d/n && as alice put - /d/lock </dev/null || exit 2
mount_as bob; mount_as carol
python3 - $T <<'P'
import contextlib, fcntl, mmap, os, sys
T = sys.argv[1]; B, K = T + "/bob/d/", T + "/carol/d/"
kept = os.open(B + "n", os.O_RDWR); page = mmap.mmap(kept, 2); page[0]
@contextlib.contextmanager
def locked(d):
    if os.getenv("MKDIR"):
        os.mkdir(d + "held"); yield; os.rmdir(d + "held"); return
    fd = os.open(d + "lock", os.O_RDWR) if not os.getenv("CONTROL") else kept if d == B else os.open(d + "n", os.O_RDWR)
    fcntl.flock(fd, fcntl.LOCK_EX); yield; fcntl.flock(fd, fcntl.LOCK_UN)
with locked(K), open(K + "n", "r+") as f: f.write("1")
try:
    with locked(B): page[1:2] = b"B"; page.flush()
    page.close(); os.close(kept); print("none of Bob's calls has failed")
except OSError as e: print("Bob's call fails:", e)
got = open(K + "n").read(); print("the file holds", got)
sys.exit(got[0] != "1")
P
