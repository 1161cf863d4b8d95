#!/bin/bash
# Two machines both win one mkdir, and the second's stat misses the first's, though both are connected and there is no fault.
# Bob's --writeback mount is 60 ms from the servers. He copies 40 small files into a directory whose quota they pass, and then takes a lock by mkdir.
# The control has a quota that the files fit into.
. "$(dirname "$0")/lib.bash"
py <<'PY'
A = CuttableMount("bob", "--writeback", round_trip=.06); B = Mount("carol")
d = "/d"
fg("alice", "mkdir", d); fg("alice", "quota", "set", "--bytes", "1MB" if CONTROL else "2500", d)
time.sleep(2.2); take_lease(A + d); os.listdir(A + d); save(A + d + "/warm", b"x"); sync(A + d)
def wins(mount):
    try: os.mkdir(mount + d + "/lock"); return True
    except FileExistsError: return False
began = time.time()
try:
    for i in range(40): save(A + d + "/%d" % i, b"x" * 1000)
except OSError as e: fine("the files were refused at once:", e.strerror)
first = wins(A); took = time.time() - began
seen = os.path.exists(B + d + "/lock"); second = wins(B); waited = time.time() - began
try: sync(A + d)
except OSError: pass
print(f"Bob's calls took {took:.2f} s, Carol's ended at {waited:.1f} s, and his queue was empty at {time.time() - began:.1f} s", flush=True)
if first and (second or not seen): bug(f"after Bob's mkdir had returned, Carol's stat {'saw' if seen else 'missed'} it, and her mkdir of that name {'succeeded' if second else 'failed'}")
fine("the mkdir has one winner")
PY
