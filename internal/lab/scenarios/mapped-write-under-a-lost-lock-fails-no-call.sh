#!/bin/bash
# Alice locks a file and writes through a mapping. Her mount is paused, and Bob takes the lock. Her unlock or her close must fail.
# CONTROL=1: she writes with pwrite.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/f", b"old"); fd = os.open(A + "/f", os.O_RDWR); pages = mmap.mmap(fd, 3); fcntl.flock(fd, fcntl.LOCK_EX)
if CONTROL: os.pwrite(fd, b"new", 0)
else: pages[:] = b"new"
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/f") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(1)
try: fcntl.flock(fd, fcntl.LOCK_UN)
except OSError: sys.exit()
try: read(A + "/f")
except OSError as e: print("a reader got:", e)
try: pages.close(); os.close(fd)
except OSError: sys.exit()
if read(B + "/f") != b"new": bug("the writer's unlock and close succeeded, and the file holds", read(B + "/f"))
PY
