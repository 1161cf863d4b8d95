#!/bin/bash
# A lost lock drops the writes to a temporary file, which its program then renames over a good one. The good file must stay.
# CONTROL=1: the lock is not lost.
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
