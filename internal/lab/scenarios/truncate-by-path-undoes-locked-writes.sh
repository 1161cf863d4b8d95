#!/usr/bin/env bash
# A144, A140, A19. Bob counts in a file's first bytes, under flock and with fsync. Alice only makes the file longer, with truncate(2).
# Bob's confirmed writes are undone, and no call fails. Default mounts, no fault.
# Cause: a truncation by path has cut.stands, so after a lost race reconsider in internal/access/mount/merge.go sets replaces,
# and the older version's bytes are saved over the newer one. CONTROL=1: Alice sets the file's times instead.
# Open bug: expected to fail.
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
