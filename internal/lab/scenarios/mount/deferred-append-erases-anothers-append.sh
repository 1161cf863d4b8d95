#!/bin/bash
# An append that another machine has saved and synced is erased, and no call on either machine fails.
# Programs on Alice's --writeback mount append lines to logs. The mount is paused for some seconds, in which Bob appends to those logs.
# The control does not pause the mount.
# Runs only by name: its sixteen rounds take minutes.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = Mount("alice", "--writeback"); B = Mount("bob")
for round in range(3 if CONTROL else 16):
    d = "/d%d" % round; logs = [d + "/%d.log" % i for i in range(6)]
    os.mkdir(A + d)
    for log in logs: append(A + log, b"first\n")
    take_lease(A + d)
    for log in logs: append(A + log, b"second\n")
    sync(A + d)
    for i in range(6):
        for log in logs: append(A + log, b"alice %d\n" % i)
    if not CONTROL: A.pause()
    time.sleep(2.2)
    for log in logs:
        with open(B + log, "ab") as f: f.write(b"bob\n"); f.flush(); os.fsync(f.fileno())
    assert all(b"bob\n" in fg("carol", "cat", log) for log in logs)
    time.sleep(3 if round % 2 else 11) # by when any lease of Bob's has ended
    A.resume()
    def later(log, pause): time.sleep(pause); append(A + log, b"alice again\n")
    for program in [in_background(later, log, i * .04) for i, log in enumerate(logs)]: program.join()
    sync(A + d)
    lost = [log for log in logs if b"bob\n" not in fg("carol", "cat", log)]
    if lost:
        print(lost[0], "has", fg("carol", "cat", lost[0]))
        bug(f"in round {round + 1}, Bob's synced append is gone from {len(lost)} of {len(logs)} logs, and no call has failed")
fine("every append is there")
PY
