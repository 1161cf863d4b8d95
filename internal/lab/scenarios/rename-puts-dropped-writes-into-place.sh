#!/usr/bin/env bash
# A5, A124. A program writes a temporary file, renames it over a good one, and then closes it. Between the write and the rename, a lock on that mount is
# lost and released, which drops the write. The rename still succeeds, so the good file is replaced by an empty one before the program hears anything.
# Cause: Rename in internal/access/mount/names.go saves the draft first, but does not look at n.dropped. CONTROL=1: the lock is not lost.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/f", b"good"); save(A + "/lock", b""); lock = os.open(A + "/lock", os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)
fd = os.open(A + "/tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL); os.write(fd, b"better")
if not CONTROL:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
    os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(1)
os.close(lock); time.sleep(1)
try: os.rename(A + "/tmp", A + "/f"); os.close(fd)
except OSError: pass
if read(B + "/f") not in (b"good", b"better"): bug("the rename succeeded, and the file holds", read(B + "/f"))
PY
