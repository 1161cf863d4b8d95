#!/bin/bash
# Open bug: expected to fail.
# A holder's change is saved. It then loses its lock, while an unrelated program on its mount has unsaved writes.
# Its unlock must not report a loss, or it would repeat that change. With CONTROL=1 there is no other program.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/counter", b"0")
other = subprocess.Popen([sys.executable, "-c", "import os, sys; input(); os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'x'); print(flush=True); sys.stdin.read()",
                          (T if CONTROL else A) + "/work"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
fd = os.open(A + "/counter", os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b"1", 0); os.fsync(fd)
other.stdin.write(b"\n"); assert other.stdout.readline()
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/counter", "rb") as f: fcntl.flock(f, fcntl.LOCK_EX); assert f.read() == b"1"
os.kill(int(sys.argv[1]), signal.SIGCONT)
try: fcntl.flock(fd, fcntl.LOCK_UN)
except OSError as e: bug("the unlock failed, though all of the holder's writes were saved:", e)
PY
