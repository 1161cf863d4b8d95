#!/bin/bash
# A new file's writes are dropped with a lost lock, and its writer then sets the mode, as cp -p does. No empty file may be published.
# CONTROL=1: no fchmod.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/lock", b""); lock = os.open(A + "/lock", os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)
fd = os.open(A + "/new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"whole")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(1); os.close(lock); time.sleep(1)
for call in (lambda: CONTROL or os.fchmod(fd, 0o755), lambda: os.close(fd)):
    try: call()
    except OSError: pass
if os.path.exists(B + "/new") and read(B + "/new") != b"whole": bug("the writes were dropped, but the file was made, and holds", read(B + "/new"))
PY
