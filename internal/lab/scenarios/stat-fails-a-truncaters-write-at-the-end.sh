#!/usr/bin/env bash
# Alice opens a file with O_TRUNC, Bob appends, and something on her machine looks at the file. She then seeks to its end
# and writes. That must succeed, as it does if nothing has looked (CONTROL=1), and keep Bob's line.
# Open bug: expected to fail.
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
