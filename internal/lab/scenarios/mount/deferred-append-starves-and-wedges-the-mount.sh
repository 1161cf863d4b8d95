#!/bin/bash
# An append that keeps losing the race never gets a turn, and no fsync or undeferred change on that mount returns meanwhile.
# Alice's --writeback mount is 30 ms from the servers. It is cut off for 3 s with one append deferred, and a daemon on Bob's machine appends to that log.
# The control does not cut the mount off. In it, Alice also appends while the daemon runs, and gets her turn.
. "$(dirname "$0")/lib.bash"
py <<'PY'
over = False
A = CuttableMount("alice", "--writeback", round_trip=.03); B = Mount("bob")
os.mkdir(A + "/d"); os.mkdir(A + "/other"); save(A + "/d/log", b"one\n"); take_lease(A + "/d")
append(A + "/d/log", b"two\n"); sync(A + "/d")
if not CONTROL: A.cut()
threading.Timer(10, A.heal).start() # in case a call waits for the servers
append(A + "/d/log", b"alice\n")
def daemon(): # Its last call fails when the mount is killed.
    log = os.open(B + "/d/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    try:
        while True: os.write(log, b"bob\n")
    except OSError: assert over
in_background(daemon); time.sleep(3); A.heal()
def work():
    if CONTROL: append(A + "/d/log", b"alice\n")
    save(A + "/other/file", b"x"); sync(A + "/other")
alice = in_background(work); alice.join(90)
over = True
if alice.is_alive():
    log = fg("carol", "cat", "/d/log")
    bug(f"90 s after the link came back, Alice cannot save a file in another directory. The log has {log.count(b'bob')} of Bob's lines and {log.count(b'alice')} of hers")
fine("Alice's append is saved, and her mount works")
PY
