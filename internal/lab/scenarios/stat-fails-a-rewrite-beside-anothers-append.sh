#!/bin/bash
# Alice opens a log with O_TRUNC, Bob appends, and she calls stat and writes. The file must hold her text and then his.
# CONTROL=1 leaves the stat out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"0123456789"); fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC)
save(B + "/f", b"BBBB", "ab")
if not CONTROL: os.stat(A + "/f")
try: os.write(fd, b"AAA"); os.close(fd)
except OSError as e: bug("the rewrite failed:", e)
if read(B + "/f") != b"AAABBBB": bug("the file holds", read(B + "/f"))
PY
