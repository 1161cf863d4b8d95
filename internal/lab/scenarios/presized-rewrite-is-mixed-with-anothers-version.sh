#!/bin/bash
# Alice empties a file and sets its size, Bob saves it, and she calls stat and fills it through a mapping. It must end up as one version.
# CONTROL=1 leaves the stat out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"old")
fd = os.open(A + "/f", os.O_RDWR | os.O_TRUNC); os.ftruncate(fd, 10)
save(B + "/f", b"B" * 20)
if not CONTROL: os.stat(A + "/f")
try:
    with mmap.mmap(fd, 10) as pages: pages[:] = b"A" * 10
    os.close(fd); wanted = b"A" * 10
except OSError: wanted = b"B" * 20
if read(B + "/f") != wanted: bug("two whole rewrites have left", read(B + "/f"))
PY
