#!/bin/bash
# A --writeback mount that is cut off goes on answering for a directory in which it has deferred a change, long after its lease
# has ended. So stat and a listing that begin after another machine's save miss that save, where they should wait for the servers.
# The control does not cut the mount off.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = CuttableMount("alice", "--writeback"); B = Mount("bob")
os.mkdir(A + "/d"); take_lease(A + "/d")
if not CONTROL: A.deafen()
os.mkdir(A + "/d/out") # The servers apply it, and the mount does not hear that.
time.sleep(.5)
if not CONTROL: A.cut()
time.sleep(3)
save(B + "/d/out/done", b"x"); os.chmod(B + "/d", 0o700)
assert fg("carol", "cat", "/d/out/done") == b"x"
time.sleep(5)
seen = {}
def look(): seen.update(exists=os.path.exists(A + "/d/out/done"), names=os.listdir(A + "/d/out"), mode=oct(os.stat(A + "/d").st_mode & 0o777))
looker = in_background(look); looker.join(5)
A.heal(); looker.join()
if seen != dict(exists=True, names=["done"], mode="0o700"): bug("5 s after Bob saved /d/out/done and set the mode of /d to 700, Alice is told:", seen)
fine("Alice sees Bob's saves")
PY
