#!/usr/bin/env bash
# A program of Alice's locks a file, writes and syncs. It then loses the lock, and another program's writes to another
# file are dropped. The holder's close must not fail, or it would make its change again.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount=$!
mount_as bob; echo old >$T/alice/locked && echo old >$T/alice/other || exit 2
timeout 120 python3 - $T $mount <<'END'
import fcntl, os, signal, sys
root, mount = sys.argv[1], int(sys.argv[2])
locked, tell = os.pipe()
if os.fork() == 0:
    os.close(tell); os.read(locked, 1)
    other = os.open(root + "/alice/other", os.O_RDWR)
    os.write(other, b"new")
    os.kill(mount, signal.SIGSTOP)
    try:
        with open(root + "/bob/locked", "r+") as rival: fcntl.lockf(rival, fcntl.LOCK_EX)
    finally: os.kill(mount, signal.SIGCONT)
    try: os.close(other)
    except OSError: os._exit(0)
    os._exit(1)
fd = os.open(root + "/alice/locked", os.O_RDWR)
fcntl.lockf(fd, fcntl.LOCK_EX); os.write(fd, b"new"); os.fsync(fd)
os.write(tell, b"!")
if os.wait()[1]: sys.exit(2)
try: os.close(fd)
except OSError as e: sys.exit(f"the change is saved, but close says: {e}")
END
