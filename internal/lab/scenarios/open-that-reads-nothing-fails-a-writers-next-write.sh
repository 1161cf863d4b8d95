#!/bin/bash
# Alice is writing at a file's end without O_APPEND, and Bob appends. An open on her mount cannot show his bytes
# without moving hers, and must fail. Her next write must succeed, and follow her first. CONTROL=1 leaves that open out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
save(A + "/d/f", b"base;")
fd = os.open(A + "/d/f", os.O_WRONLY); os.lseek(fd, 0, os.SEEK_END); os.write(fd, b"first half,")
save(B + "/d/f", b"bob;", "ab")
if not CONTROL: must_refuse("an open", errno.ESTALE, os.open, A + "/d/f", os.O_RDONLY)
try: os.write(fd, b"second half;"); os.close(fd)
except OSError as e: bug(e, "and the file holds", read(B + "/d/f"))
if read(B + "/d/f") != b"base;bob;first half,second half;": bug(read(B + "/d/f"))
PY
