#!/usr/bin/env bash
# 300 jobs on Alice's mount wait for one lock that Bob holds. Her mount holds none, so another file
# can be locked there, and the jobs get their turns, of which it waits for 20. CONTROL=1 has 20 jobs.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/lock", b""); save(A + "/other", b"")
held = os.open(B + "/lock", os.O_RDWR); fcntl.flock(held, fcntl.LOCK_EX)
failures = []
def job(fd, who):
    try: fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)
    except OSError as e: failures.append((who, errno.errorcode[e.errno]))
jobs = [threading.Thread(target=job, args=[os.open(A + "/lock", os.O_RDWR), "waiter"], daemon=True) for _ in range(20 if CONTROL else 300)]
for j in jobs: j.start()
time.sleep(3)
job(os.open(A + "/other", os.O_RDWR), "another file")
fcntl.flock(held, fcntl.LOCK_UN); end = time.time() + 200
ended = lambda: sum(not j.is_alive() for j in jobs)
while ended() < 20 and time.time() < end: time.sleep(.1)
if failures or ended() < 20: bug({f: failures.count(f) for f in failures}, ended(), "have ended")
os._exit(0)
PY
