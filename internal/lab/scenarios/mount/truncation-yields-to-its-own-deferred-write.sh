#!/bin/bash
# Close and fsync confirm a truncation that is never made, though no other machine has touched the file.
# Alice's --writeback mount is cut off for 3 s, in which Bob saves another file in the directory. She has rewritten a file, and then empties it.
# The control does not cut the mount off.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = CuttableMount("alice", "--writeback"); B = Mount("bob")
os.mkdir(A + "/d"); save(A + "/d/queue", b"old\n"); take_lease(A + "/d"); read(A + "/d/queue")
if not CONTROL: A.cut()
threading.Timer(10, A.heal).start() # in case a call waits for the servers
save(A + "/d/queue", b"pay invoice 17\n")
fd = os.open(A + "/d/queue", os.O_WRONLY | os.O_TRUNC)
time.sleep(2.5)
save(B + "/d/unrelated", b"x")
A.heal()
try: os.fsync(fd); os.close(fd); sync(A + "/d")
except OSError as e: fine("the truncation has failed, and Alice is told:", e)
final = fg("carol", "cat", "/d/queue")
if final != b"": bug("fsync and close have confirmed that the file is empty, but it holds", final)
fine("the file is empty")
PY
