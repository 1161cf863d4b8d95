#!/usr/bin/env bash
# A122, A133, A140. Alice locks a file and writes through a shared mapping. Her mount is paused, and Bob takes the lock. Her write is rightly
# dropped, but her unlock succeeds, and so does her close: the EIO goes to another program's close, which has only read the file.
# Cause: serveChangeBy in internal/access/mount/fence.go refuses the pages before any draft or handle knows of them, so only the kernel's
# one-time error flag is left. CONTROL=1: she writes with pwrite, and is told.
# Open bug: expected to fail.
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
