#!/bin/bash
# Alice's and Bob's rewrites overlap, and neither takes a lock. Meanwhile her mount is paused, and an unrelated program
# there loses a lock to one of Bob's. She then writes. Both rewrites must succeed. See journal/rewrite-fails-for-a-strangers-lock.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as bob; mount_as alice
py ${PIDS##* } <<'PY'
from concurrent.futures import ProcessPoolExecutor
import multiprocessing
held = {}
def take(root): held[root] = open(root + "/lock"); fcntl.flock(held[root], fcntl.LOCK_EX)
def release(root): held.pop(root).close()
pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork")); mount = int(sys.argv[1])
def stranger(*call): pool.submit(*call).result()
save(A + "/lock", b""); save(A + "/f", b"old"); stranger(take, A)
fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC)
os.kill(mount, signal.SIGSTOP); stranger(take, B); save(B + "/f", b"Bob"); os.kill(mount, signal.SIGCONT)
os.write(fd, b"Alice"); stranger(release, A); pool.shutdown()
try: os.close(fd)
except OSError as e: bug("her close fails:", e)
if read(B + "/f") not in (b"Alice", b"Bob"): bug("the file holds", read(B + "/f"))
PY
