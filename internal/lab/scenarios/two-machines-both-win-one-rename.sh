#!/usr/bin/env bash
# A19, A123. Two machines claim a job at once by renaming "job" to "job.taken". Both calls succeed, where one must fail with ENOENT.
# Default mounts, no fault. Cause: the other's rename falls between the kernel's two lookups. nodeForFile in internal/access/mount/lookup.go
# then gives both names one node, and the kernel skips the rename as one between two links. CONTROL=1: each machine has its own new name.
# Open bug: expected to fail.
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
