#!/usr/bin/env bash
# A140, A152. Alice opens a file with O_TRUNC and writes nothing. Bob saves it, so his version stays. She locks the file, reads his text, and adds
# a line after it. His text turns into zeros, and no call fails. The result is neither one's version. An fsync in place of the lock does the same.
# Cause: resumeCut in internal/access/mount/merge.go truncates again at the next write, whatever its offset, and forgetOvertaking (file.go)
# keeps the cut across a lock unless the other save was counted. CONTROL=1: Bob locks the file for his save.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"old\n"); fd = os.open(A + "/f", os.O_RDWR | os.O_TRUNC)
with open(B + "/f", "wb") as f:
    if CONTROL: fcntl.flock(f, fcntl.LOCK_EX)
    f.write(b"bob\n")
fcntl.flock(fd, fcntl.LOCK_EX); assert os.read(fd, 99) == b"bob\n"
try: os.write(fd, b"alice\n"); os.close(fd)
except OSError: pass
if not read(B + "/f").startswith(b"bob\n"): bug("a line was added under a lock, and the file holds", read(B + "/f"))
PY
