#!/usr/bin/env bash
# A program of Alice's appends a line, which is saved. Another of hers then loses a lock, and its writes.
# The first one's fsync must not fail, or it would append that line again.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount=$!
mount_as bob; echo old >$T/alice/locked && : >$T/alice/log || exit 2
python3 - $T $mount <<'END'
import fcntl, os, signal, sys, time
root, mount = sys.argv[1], int(sys.argv[2])
log = os.open(root + "/alice/log", os.O_WRONLY | os.O_APPEND)
os.write(log, b"line\n")
while not open(root + "/bob/log").read(): time.sleep(0.1)
lost, tell = os.pipe()
wait, done = os.pipe()
if os.fork() == 0:
    os.close(done)
    fd = os.open(root + "/alice/locked", os.O_RDWR)
    fcntl.flock(fd, fcntl.LOCK_EX)
    os.write(fd, b"new")
    os.kill(mount, signal.SIGSTOP)
    try:
        with open(root + "/bob/locked", "r+") as rival: fcntl.flock(rival, fcntl.LOCK_EX)
    finally: os.kill(mount, signal.SIGCONT)
    try: os.fsync(fd)
    except OSError:
        os.write(tell, b"!")
        os.read(wait, 1)
    os._exit(0)
os.close(tell)
if not os.read(lost, 1): sys.exit(2)
try: os.fsync(log)
except OSError as e: sys.exit(f"the line is saved, but fsync says: {e}")
END
