#!/bin/bash
# Alice has a log open with O_APPEND. Bob appends, and she then makes the file longer with ftruncate. His line must stay.
# CONTROL=1: she calls fstat first, which lets the open file grow.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"one\n"); fd = os.open(A + "/log", os.O_WRONLY | os.O_APPEND)
save(B + "/log", b"bob\n", "ab"); time.sleep(1)
if CONTROL: os.fstat(fd)
try: os.ftruncate(fd, 12); os.close(fd)
except OSError: pass
if not read(B + "/log").startswith(b"one\nbob\n"): bug("a confirmed append is gone:", read(B + "/log"))
PY
