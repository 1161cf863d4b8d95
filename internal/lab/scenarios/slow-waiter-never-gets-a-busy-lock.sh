#!/usr/bin/env bash
# Alice takes a lock again as soon as she has released it. Bob's mount runs only every 40 ms, as if it were that far away.
# He must get the lock before she has taken it 75 times.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py ${PIDS##* } <<'PY'
bob = int(sys.argv[1]); save(A + "/lock", b""); got = threading.Event()
near, far = os.open(A + "/lock", os.O_RDWR), os.open(B + "/lock", os.O_RDWR); fcntl.flock(near, fcntl.LOCK_EX)
def work():
    for _ in range(75): time.sleep(.2); fcntl.flock(near, fcntl.LOCK_UN); fcntl.flock(near, fcntl.LOCK_EX)
def wait(): fcntl.flock(far, fcntl.LOCK_EX); got.set()
alice = threading.Thread(target=work, daemon=True); alice.start(); threading.Thread(target=wait, daemon=True).start()
while not got.is_set() and alice.is_alive():
    os.kill(bob, signal.SIGSTOP); time.sleep(.04); os.kill(bob, signal.SIGCONT); time.sleep(.0005)
if not got.is_set(): bug("Bob has waited while Alice took the lock 75 times")
os._exit(0)
PY
