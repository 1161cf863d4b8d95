#!/bin/bash
# Alice has written all of a rewrite when her mount is paused, and an unrelated program there loses a lock. Her close succeeds.
# It replaces what Bob has saved before that loss, and not what he has saved after it. See journal/rewrite-fails-for-a-strangers-lock.md.
. "$(dirname "$0")/two.bash"
mount_as bob; mount_as alice
py ${PIDS##* } <<'PY'
from concurrent.futures import ProcessPoolExecutor
import multiprocessing
held = {}
def take(root, name="/lock"): held[root] = open(root + name); fcntl.flock(held[root], fcntl.LOCK_EX)
def release(root): held.pop(root).close()
pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork")); mount = int(sys.argv[1])
def stranger(*call): pool.submit(*call).result()
save(A + "/lock", b""); save(A + "/f", b"old"); stranger(take, A)
fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"Alice")
os.kill(mount, signal.SIGSTOP); stranger(take, B); save(B + "/f", b"Bob"); os.kill(mount, signal.SIGCONT)
stranger(release, A)
try: os.close(fd)
except OSError as e: bug("her close fails:", e)
if read(B + "/f") != b"Bob": bug("the file holds", read(B + "/f"))
stranger(release, B); stranger(take, A); save(B + "/other", b""); stranger(take, B, "/other")
fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); save(B + "/f", b"Bob again"); os.write(fd, b"Alice"); stranger(release, B)
os.kill(mount, signal.SIGSTOP); stranger(take, B); os.kill(mount, signal.SIGCONT)
stranger(release, A); os.close(fd)
if read(B + "/f") != b"Alice": bug("she wrote last, and the file holds", read(B + "/f"))
PY
