#!/usr/bin/env bash
# A program takes a lock and goes into the background, as daemons do. Under that lock it reads a ledger and appends the next number.
# Its mount is paused in between, so Bob gets the lock and appends that number. The daemon's must then fail, and not be saved.
# CONTROL=1: the process that took the lock stays alive.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(B + "/ledger", b"1\n"); save(B + "/lock", b"")
daemon = subprocess.Popen([sys.executable, "-u", "-c", """
from calls import *
lock = os.open(A + "/lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)
if os.fork():
    if CONTROL: os.wait()
    os._exit(0)
number = int(read(A + "/ledger").split()[-1]) + 1
fd = os.open(A + "/ledger", os.O_WRONLY | os.O_APPEND); print(); input()
try: os.write(fd, b"%d\\n" % number); fcntl.flock(lock, fcntl.LOCK_UN); os.close(fd); print("write, unlock and close succeeded")
except OSError as e: print(e)
"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
daemon.stdout.readline()
if not CONTROL: daemon.wait()
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/lock", "r+") as f: fcntl.flock(f, fcntl.LOCK_EX); save(B + "/ledger", b"2\n", "ab")
os.kill(int(sys.argv[1]), signal.SIGCONT)
told = daemon.communicate(b"\n")[0]
if read(B + "/ledger") != b"1\n2\n": bug("the ledger has", read(B + "/ledger"), "and the daemon's", told)
PY
