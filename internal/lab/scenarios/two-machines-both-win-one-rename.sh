#!/usr/bin/env bash
# Two machines claim a job at once by renaming "job" to "job.taken". Exactly one call must succeed.
# CONTROL=1: each machine has its own new name.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import random
os.mkdir(A + "/q"); end = time.time() + 40; i = 0
while time.time() < end:
    i += 1; job = "/q/job%d" % i; save(A + job, b"x"); winners = []
    def claim(mount, delay):
        time.sleep(delay)
        try: os.rename(mount + job, mount + job + (mount[-3:] if CONTROL else ".taken")); winners.append(mount)
        except FileNotFoundError: pass
    threads = [threading.Thread(target=claim, args=a) for a in ((A, 0), (B, random.random() * .02))]
    for t in threads: t.start()
    for t in threads: t.join()
    if len(winners) != 1: bug("in round", i, "the rename succeeded on", len(winners), "machines")
PY
