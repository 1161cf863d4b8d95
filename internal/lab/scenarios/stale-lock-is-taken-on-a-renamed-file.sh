#!/usr/bin/env bash
# Alice renames f to f.old, saves a new f and locks it. Only then does Bob open f for reading on a --stale mount.
# Something there looks at f.old. Bob must not get the lock. CONTROL=1: nothing looks at f.old.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --stale 10s
py <<'PY'
save(A + "/f", b"old")
for _ in range(2): os.stat(B + "/f"); time.sleep(.1)
os.rename(A + "/f", A + "/f.old"); save(A + "/f", b"new"); fcntl.flock(os.open(A + "/f", os.O_RDONLY), fcntl.LOCK_EX)
fd = os.open(B + "/f", os.O_RDONLY)
if not CONTROL: os.stat(B + "/f.old")
try: fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
except OSError: sys.exit()
bug("Bob opened f after Alice had locked it, and got an exclusive lock too")
PY
