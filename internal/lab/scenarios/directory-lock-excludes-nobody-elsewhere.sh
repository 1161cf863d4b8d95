#!/usr/bin/env bash
# A167; a limit in docs/mount.md. "flock DIR" succeeds on two machines at once, with no error.
# Cause: the kernel sends no request for a directory's lock, so internal/access/mount/lock.go never hears of it. CONTROL=1: they lock a file.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/d", b"") if CONTROL else os.mkdir(A + "/d")
try:
    for mount in A, B: fcntl.flock(os.open(mount + "/d", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError: sys.exit()
bug("two machines hold one exclusive lock")
PY
