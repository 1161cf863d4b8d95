#!/usr/bin/env bash
# Under an fcntl lock, a program has a shell start a job in the background, which appends the next number to a ledger. The mount is paused,
# so Bob gets the lock and appends that number. What the job has left unsaved must be dropped. CONTROL=1: the shell waits for its job.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(B + "/ledger", b"1\n"); save(B + "/lock", b"")
lock = os.open(A + "/lock", os.O_RDWR); fcntl.lockf(lock, fcntl.LOCK_EX)
job = f"""
from calls import *
input(); fd = os.open(A + "/ledger", os.O_WRONLY | os.O_APPEND); os.write(fd, b"2\\n"); os.kill({sys.argv[1]}, signal.SIGSTOP); print(); input()
try: os.close(fd); print("close succeeded")
except OSError as e: print(e)
"""
bob = subprocess.Popen([sys.executable, "-c", "from calls import *\ninput(); f = open(B + '/lock', 'r+'); fcntl.lockf(f, fcntl.LOCK_EX); assert read(B + '/ledger') == b'1\\n'; save(B + '/ledger', b'2\\n', 'ab')"], stdin=subprocess.PIPE)
shell = subprocess.Popen(["bash", "-c", '"$0" -uc "$1" <&0 &' + " wait" * CONTROL, sys.executable, job], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
if not CONTROL: shell.wait()
shell.stdin.write(b"\n"); shell.stdout.readline()
bob.communicate(b"\n"); os.kill(int(sys.argv[1]), signal.SIGCONT); assert bob.returncode == 0
try: fcntl.lockf(lock, fcntl.LOCK_UN); print("unlock succeeded")
except OSError as e: print("unlock:", e)
told = shell.communicate(b"\n")[0]
if read(B + "/ledger") != b"1\n2\n": bug("the ledger has", read(B + "/ledger"), "and the job's", told)
PY
