#!/bin/bash
# A program that follows a log is shown an append that is not saved, and that later moves. So it gets that record twice, and never gets Bob's.
# Alice's --writeback mount is cut off for 3 s, in which Bob appends to the log. No call fails.
# The control does not cut the mount off.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = CuttableMount("alice", "--writeback"); B = Mount("bob")
os.mkdir(A + "/d"); save(A + "/d/log", b"job 0\n"); take_lease(A + "/d"); append(A + "/d/log", b"job 1\n"); sync(A + "/d")
follower, seen = os.open(A + "/d/log", os.O_RDONLY), []
def follow():
    while True: seen.append(os.read(follower, 100)); time.sleep(.05)
in_background(follow); time.sleep(.2)
if not CONTROL: A.cut()
threading.Timer(4, A.heal).start()
alice = in_background(append, A + "/d/log", b"job A\n"); time.sleep(2.5)
append(B + "/d/log", b"job B\n")
alice.join(); sync(A + "/d"); append(A + "/d/log", b"job 2\n"); sync(A + "/d"); time.sleep(2)
log, seen = fg("carol", "cat", "/d/log"), b"".join(seen)
if not log.startswith(seen): bug("the log is", log, "but its follower has read", seen)
fine("the follower has read a beginning of the log")
PY
