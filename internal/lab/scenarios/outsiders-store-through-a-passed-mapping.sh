#!/usr/bin/env bash
# The kernel names no thread for a mapping's pages. So a program outside the mount's PID namespace can store through a mapping
# of a descriptor that one inside has opened for writing. Such a store must be saved like any other, and reach that file alone.
. "$(dirname "$0")/apart.bash"
echo text >$B/f || exit 2
py $ALICE <<'PY'
import socket
ours, theirs = socket.socketpair()
send = "import os, socket, sys; socket.send_fds(socket.socket(fileno=0), [b'.'], [os.open(sys.argv[1], os.O_RDWR)])"
subprocess.run(["nsenter", f"--pid=/proc/{sys.argv[1]}/ns/pid_for_children", sys.executable, "-c", send, A + "/f"], stdin=theirs, check=True)
passed = socket.recv_fds(ours, 1, 1)[1][0]
os.rename(B + "/f", B + "/moved"); save(B + "/f", b"other")
with mmap.mmap(passed, 0) as pages: pages[:1] = b"T"; pages.flush()
if (read(B + "/moved"), read(B + "/f")) != (b"Text\n", b"other"): bug("Bob finds", read(B + "/moved"), read(B + "/f"))
PY
