#!/bin/bash
# A process takes a lock, has one that is not its descendant add 1 to a counter in a file that stays open, and unlocks.
# Bob adds 10 under the lock. Both must count, or the worker's close must fail and leave Bob's. CONTROL=1: the worker is its child.
# See journal/bugs/unlock-does-not-save-a-childs-file.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import errno, glob, multiprocessing
forks = multiprocessing.get_context("fork"); locked, written, finish = (forks.Event() for _ in range(3))
save(A + "/count", b"00"); save(A + "/lock", b"")
def add(fd, n): os.pwrite(fd, b"%02d" % (int(os.pread(fd, 2, 0)) + n), 0)
def work():
    locked.wait(); fd = os.open(A + "/count", os.O_RDWR); add(fd, 1); written.set(); finish.wait(60)
    try: os.close(fd)
    except OSError as error: os._exit(error.errno)
worker = forks.Process(target=work); worker.start()
def hold():
    with open(A + "/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX); locked.set(); assert written.wait(60); fcntl.flock(lock, fcntl.LOCK_UN)
holder = (threading.Thread if CONTROL else forks.Process)(target=hold); holder.start(); holder.join()
with open(B + "/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX); fd = os.open(B + "/count", os.O_RDWR); add(fd, 10); os.close(fd)
finish.set(); worker.join()
if (worker.exitcode, read(B + "/count")) not in [(0, b"11")] + ([] if CONTROL else [(errno.EIO, b"10")]):
    bug("1 and 10 were added under the lock, the close ended with", worker.exitcode, "and the counter is", read(B + "/count"))
if worker.exitcode and b"01" not in map(read, glob.glob(T + "/c/users/alice/unsaved/*/*count")): bug("no copy of the edit is kept")
PY
