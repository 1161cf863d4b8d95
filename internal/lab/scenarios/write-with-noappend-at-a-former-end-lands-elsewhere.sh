#!/bin/bash
# Alice writes with RWF_NOAPPEND where her file ended before Bob's append. The bytes must land there. CONTROL=1: she writes before that.
# See journal/bugs/write-with-noappend-lands-elsewhere.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
RWF_NOAPPEND = 0x20; at = 1 if CONTROL else 4
save(A + "/f", b"1111"); fd = os.open(A + "/f", os.O_RDWR | os.O_APPEND)
save(B + "/f", b"2222", "ab"); time.sleep(.5); assert os.fstat(fd).st_size == 8
try: os.pwritev(fd, [b"X"], at, RWF_NOAPPEND); os.close(fd)
except OSError as e: sys.exit(77 if e.errno == errno.EOPNOTSUPP else 1)
if read(B + "/f").find(b"X") != at: bug("a write at offset", at, "succeeded, and the file holds", read(B + "/f"))
PY
