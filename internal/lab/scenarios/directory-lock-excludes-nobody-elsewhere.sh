#!/usr/bin/env bash
# A limit in docs/mount.md: the kernel sends no request for a directory's lock. Such a lock must exclude the programs
# on its own mount, and the way out, a lock on a file in the directory, must exclude other machines.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
def lock(path): fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
os.mkdir(A + "/d"); save(A + "/d/lock", b"")
lock(A + "/d"); must_refuse("a second lock of the directory on one mount", errno.EAGAIN, lock, A + "/d")
lock(A + "/d/lock"); must_refuse("another machine's lock of the file", errno.EAGAIN, lock, B + "/d/lock")
PY
