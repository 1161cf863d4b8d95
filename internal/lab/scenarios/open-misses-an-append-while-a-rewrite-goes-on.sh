#!/usr/bin/env bash
# A program of Alice's is rewriting a file, as with "job >log". Bob appends and closes. An open on her mount that begins
# afterwards cannot show his line, whose place is not known yet. It must fail, and the program must go on unharmed.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"old\n"); fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"a1\n")
save(B + "/f", b"Bob's line\n", "ab")
for flags in os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND:
    must_refuse("an open", errno.ESTALE, os.open, A + "/f", flags)
os.write(fd, b"a2\n"); os.close(fd)
if read(A + "/f") != b"a1\na2\nBob's line\n": bug("the file holds", read(A + "/f"))
PY
