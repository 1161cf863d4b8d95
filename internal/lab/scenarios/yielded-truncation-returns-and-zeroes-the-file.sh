#!/bin/bash
# Alice opens a file with O_TRUNC and writes nothing. Bob saves it. She locks it, reads his text, and adds a line. His text must stay.
# CONTROL=1: Bob locks the file for his save.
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
