#!/bin/bash
# Alice empties a file, Bob saves it, and she calls stat, seeks to the end and writes. That must succeed.
# CONTROL=1 leaves the stat out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"yesterday's lines\n")
fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC)
save(B + "/f", b"bob\n", "ab")
if not CONTROL: os.stat(A + "/f")
call = "lseek"
try:
    os.lseek(fd, 0, os.SEEK_END)
    call = "write"; os.write(fd, b"alice\n")
    call = "close"; os.close(fd)
except OSError as e: bug(call, "failed:", e.strerror)
if sorted(read(B + "/f").split()) != [b"alice", b"bob"]: bug("the file holds", read(B + "/f"))
PY
