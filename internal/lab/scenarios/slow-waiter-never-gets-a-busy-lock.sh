#!/usr/bin/env bash
# Alice takes a lock again as soon as she has released it. Bob's mount runs only every 40 ms, as if it were that far away.
# He must get the lock in the end.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py ${PIDS##* } <<'PY'
bob = int(sys.argv[1]); save(A + "/lock", b""); got = threading.Event()
near, far = os.open(A + "/lock", os.O_RDWR), os.open(B + "/lock", os.O_RDWR); fcntl.flock(near, fcntl.LOCK_EX)
def work():
    while True: time.sleep(.2); fcntl.flock(near, fcntl.LOCK_UN); fcntl.flock(near, fcntl.LOCK_EX)
def wait(): fcntl.flock(far, fcntl.LOCK_EX); got.set()
for job in work, wait: threading.Thread(target=job, daemon=True).start()
end = time.time() + 120
while not got.is_set() and time.time() < end:
    os.kill(bob, signal.SIGSTOP); time.sleep(.04); os.kill(bob, signal.SIGCONT); time.sleep(.0005)
if not got.is_set(): bug("Bob has waited for two minutes")
os._exit(0)
PY
