#!/bin/bash
# One machine writes a file, another then saves it, and the first closes last. Neither ctime nor mtime may go back.
# CONTROL=1 writes after the other's save.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"1"); fd = os.open(A + "/f", os.O_RDWR)
if not CONTROL: os.write(fd, b"2")
save(B + "/f", b"3"); before = os.stat(B + "/f")
if CONTROL: os.write(fd, b"2")
os.close(fd)
if read(B + "/f") != b"3" and os.stat(B + "/f").st_ctime_ns <= before.st_ctime_ns: bug("the file has changed, and its ctime has gone back")
if os.stat(B + "/f").st_mtime_ns < before.st_mtime_ns: bug("the mtime has gone back")
PY
