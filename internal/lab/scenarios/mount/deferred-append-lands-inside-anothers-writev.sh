#!/bin/bash
# One writev on a descriptor that was opened with O_APPEND is torn by another machine's append, though its mount has lost no lock.
# Alice's --writeback mount is cut off for 3 s with appends deferred. A daemon on Bob's machine appends records of 1,000 buffers with O_SYNC.
# The control does not cut the mount off. In it, Alice appends while the daemon runs.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = CuttableMount("alice", "--writeback"); B = Mount("bob")
os.mkdir(A + "/d"); save(A + "/d/log", b""); take_lease(A + "/d"); append(A + "/d/log", b"alice\n"); sync(A + "/d")
def alice():
    for _ in range(60): append(A + "/d/log", b"alice\n")
if not CONTROL: A.cut()
threading.Timer(10, A.heal).start() # in case a call waits for the servers
alice()
busy = True
def daemon():
    log = os.open(B + "/d/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    while busy: assert os.writev(log, [b"b"] * 999 + [b"\n"]) == 1000; time.sleep(.02)
    os.close(log)
bob = in_background(daemon); time.sleep(3); A.heal()
if CONTROL: alice()
sync(A + "/d"); busy = False; bob.join()
lines = fg("carol", "cat", "/d/log").splitlines()
torn = [line for line in lines if line not in (b"alice", b"b" * 999)]
if torn: bug(f"{sum(line.startswith(b'b') and line.endswith(b'alice') for line in torn)} of Bob's records have a line of Alice's inside them")
fine(f"all {len(lines)} lines are whole")
PY
