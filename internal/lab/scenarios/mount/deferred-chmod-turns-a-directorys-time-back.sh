#!/bin/bash
# A directory's mtime returns to what it was before another machine saved a file in it, so make and the like take it for unchanged.
# Alice's --writeback mount is cut off for 3 s with a chmod of that directory deferred. Nobody sets a time, and no call fails.
# The control does not cut the mount off.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = CuttableMount("alice", "--writeback"); B = Mount("bob")
os.makedirs(A + "/d/inbox"); take_lease(A + "/d"); before = os.stat(A + "/d/inbox").st_mtime_ns
if not CONTROL: A.cut()
threading.Timer(10, A.heal).start() # in case a call waits for the servers
os.chmod(A + "/d/inbox", 0o750)
time.sleep(2.5)
save(B + "/d/inbox/new", b"x"); after = os.stat(B + "/d/inbox").st_mtime_ns
assert after > before
A.heal()
try: sync(A + "/d")
except OSError: pass
now = os.stat(B + "/d/inbox").st_mtime_ns
if now < after: bug(f"the directory's mtime has gone back by {(after - now) / 1e9:.1f} s", "to what it was before Bob's file" if now == before else "")
fine("the directory's mtime is that of Bob's file")
PY
