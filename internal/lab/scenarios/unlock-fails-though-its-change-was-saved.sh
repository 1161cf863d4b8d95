#!/bin/bash
# A holder's change is saved. It then loses its lock, while another program on its mount has unsaved writes.
# Those are dropped, and may have been its worker's, so its unlock must fail, which is a limit in docs/mount.md. What its fsync has confirmed must stay.
# With CONTROL=1 there is no other program, and the unlock must succeed.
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
if CONTROL: fcntl.flock(fd, fcntl.LOCK_UN); sys.exit()
must_refuse("the unlock", errno.EIO, fcntl.flock, fd, fcntl.LOCK_UN)
if read(B + "/counter") != b"1": bug("the confirmed change is gone")
other.communicate()
if os.path.exists(B + "/work"): bug("the unlock has reported a loss, yet the other's file was saved")
PY
