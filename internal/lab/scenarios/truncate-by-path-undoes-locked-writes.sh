#!/bin/bash
# Bob counts in a file's first bytes, under flock and with fsync, while Alice makes it longer with truncate(2). None of his writes may be undone.
# CONTROL=1: Alice sets the file's times instead.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"%08d" % 0); done = threading.Event()
def extend():
    size = 100
    while not done.wait(.01):
        size += 1
        os.utime(A + "/f") if CONTROL else os.truncate(A + "/f", size)
alice = threading.Thread(target=extend); alice.start(); fd = os.open(B + "/f", os.O_RDWR)
for _ in range(100):
    fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b"%08d" % (int(os.pread(fd, 8, 0)) + 1), 0); os.fsync(fd); fcntl.flock(fd, fcntl.LOCK_UN)
done.set(); alice.join(); os.close(fd); count = int(read(B + "/f")[:8])
if count != 100: bug("100 increments were confirmed under a lock, and the file counts", count)
PY
