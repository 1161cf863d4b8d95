#!/bin/bash
# Alice lengthens a file with fallocate, Bob appends, and she calls stat and fills her room. His append must stay.
# CONTROL=1 leaves the stat out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"01234"); fd = os.open(A + "/f", os.O_RDWR); os.posix_fallocate(fd, 0, 10)
save(B + "/f", b"BB", "ab")
if not CONTROL: os.stat(A + "/f")
try: os.pwrite(fd, b"AAAAA", 5); os.close(fd)
except OSError: pass
if b"BB" not in read(B + "/f"): bug("a confirmed append is gone:", read(B + "/f"))
PY
