#!/usr/bin/env bash
# A program of Alice's is rewriting a file, as with "job >log". Bob appends and closes. An open on her mount that begins
# afterwards must see his line, also if the program writes again before the read. CONTROL=1 leaves that write out.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"old\n"); fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"a1\n")
save(B + "/f", b"Bob's line\n", "ab")
reader = os.open(A + "/f", os.O_RDONLY)
if not CONTROL: os.write(fd, b"a2\n")
seen = os.read(reader, 99)
if b"Bob's line" not in seen: bug("it read", seen)
PY
