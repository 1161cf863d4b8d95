#!/usr/bin/env bash
# A program outside the mount's PID namespace can read and lock. Every change of its fails with EACCES, also through a descriptor
# that a program inside has opened, and the mount says what to do. Programs inside can write, also through a mapping.
. "$(dirname "$0")/apart.bash"
mkdir $B/d && echo text >$B/f && python3 -c "import os; os.setxattr('$B/f', 'user.a', b'1')" || exit 2
cat >$T/opener.py <<'PY'
import mmap, os, socket, sys
fd = os.open(sys.argv[1], os.O_RDWR); channel = socket.socket(fileno=0)
socket.send_fds(channel, [b"."], [fd]); channel.recv(1)
with mmap.mmap(fd, 0) as pages: pages[:1] = b"T"
os.close(fd)
PY
py $ALICE <<'PY'
import socket
ours, theirs = socket.socketpair(); f = A + "/f"
opener = subprocess.Popen(["nsenter", f"--pid=/proc/{sys.argv[1]}/ns/pid_for_children", sys.executable, T + "/opener.py", f], stdin=theirs)
theirs.close(); inherited = socket.recv_fds(ours, 1, 1)[1][0]
with open(f) as reader:
    fcntl.flock(reader, fcntl.LOCK_SH)
    assert (reader.read(), sorted(os.listdir(A)), os.getxattr(f, "user.a")) == ("text\n", ["d", "f"], b"1")
for call, *args in [
    (os.open, f, os.O_WRONLY), (os.open, f, os.O_RDONLY | os.O_TRUNC), (os.open, A + "/new", os.O_RDONLY | os.O_CREAT),
    (os.mkdir, A + "/new"), (os.mkfifo, A + "/new"), (os.symlink, "f", A + "/new"), (os.link, f, A + "/new"), (os.rename, f, A + "/new"),
    (os.unlink, f), (os.rmdir, A + "/d"), (os.chmod, f, 0o600), (os.utime, f), (os.truncate, f, 0),
    (os.setxattr, f, "user.b", b"2"), (os.removexattr, f, "user.a"),
    (os.pwrite, inherited, b"XX", 0), (os.ftruncate, inherited, 0), (os.posix_fallocate, inherited, 0, 99), (os.fchmod, inherited, 0o600),
]: must_refuse(f"{call.__name__}{args}", errno.EACCES, call, *args)
if os.access(f, os.W_OK): bug("access allows writing")
if read(f) != b"text\n": bug("a refused write shows:", read(f))
os.close(inherited); ours.send(b".")
if opener.wait() or read(B + "/f") != b"Text\n" or sorted(os.listdir(B)) != ["d", "f"]: bug("Bob finds", read(B + "/f"), os.listdir(B))
if b"shareProcessNamespace" not in read(T + "/alice.log"): bug("the log names no way out")
PY
