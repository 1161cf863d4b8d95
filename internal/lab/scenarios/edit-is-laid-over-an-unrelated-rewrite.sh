#!/bin/bash
# Bob rewrites a file and appends to it, while Alice has an unsaved edit of the old text. The file must end up as one version.
# CONTROL=1: he writes both lines at once.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"0123456789" * 3)
fd = os.open(A + "/f", os.O_RDWR); os.pwrite(fd, b"AAA", 20)
if CONTROL: save(B + "/f", b"new\nmore\n")
else: save(B + "/f", b"new\n"); save(B + "/f", b"more\n", "ab")
try: os.close(fd); wanted = b"01234567890123456789AAA3456789"
except OSError: wanted = b"new\nmore\n"
if read(B + "/f") != wanted: bug("the file is neither version:", read(B + "/f"))
PY
