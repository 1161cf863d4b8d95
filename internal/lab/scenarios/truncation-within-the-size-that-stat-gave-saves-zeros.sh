#!/bin/bash
# Alice and Bob write at a file's end without O_APPEND, and he saves first. She asks stat for the size, and cuts off the last byte.
# Unless a call fails, the file must hold no zeros, which nobody wrote. CONTROL=1 leaves his write out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
save(A + "/d/f", b"base;")
fd = os.open(A + "/d/f", os.O_WRONLY); os.pwrite(fd, b"alice;", 5)
if not CONTROL:
    bobs = os.open(B + "/d/f", os.O_WRONLY); os.pwrite(bobs, b"bob's bytes;", 5); os.close(bobs)
size = os.stat(A + "/d/f").st_size
try: os.ftruncate(fd, size - 1); os.close(fd)
except OSError: sys.exit(0)
if b"\0" in read(B + "/d/f"): bug("stat gave", size, "and the file holds", read(B + "/d/f"))
PY
