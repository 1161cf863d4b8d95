#!/usr/bin/env bash
# A job takes a lock, and has a worker that is not its descendant write a file. The lock is lost. The job then syncs
# that file and unlocks. One of those must fail, or the file be saved. CONTROL=1: the lock is not lost.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/data", b"old old\n")
worker = subprocess.Popen([sys.executable, "-uc", f"import os; fd = os.open('{A}/data', os.O_RDWR); input(); os.write(fd, b'NEW'); print(); os.read(0, 1)"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
job = subprocess.Popen([sys.executable, "-uc", f"""import os, fcntl
lock = open('{A}/lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX); print(); input()
os.fsync(os.open('{A}/data', os.O_RDONLY)); fcntl.flock(lock, fcntl.LOCK_UN)"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
job.stdout.readline(); worker.stdin.write(b"\n"); worker.stdout.readline()
if not CONTROL:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
    os.kill(int(sys.argv[1]), signal.SIGCONT)
job.communicate(b"\n"); worker.communicate()
if job.returncode == 0 and read(B + "/data") != b"NEW old\n": bug("fsync and unlock succeeded, and the file holds", read(B + "/data"))
PY
