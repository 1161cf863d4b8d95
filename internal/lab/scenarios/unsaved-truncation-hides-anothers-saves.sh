#!/bin/bash
# A program on Alice's mount has opened a log with O_TRUNC, and has written nothing. New opens there must see what Bob appends.
# CONTROL=1: the program has called fsync after its open.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"yesterday\n"); fd = os.open(A + "/log", os.O_WRONLY | os.O_TRUNC | os.O_APPEND)
if CONTROL: os.fsync(fd)
save(B + "/log", b"bob\n", "ab"); save(B + "/done", b"yes"); time.sleep(12)
assert read(A + "/done") == b"yes"
seen = read(A + "/log"); os.close(fd)
assert read(A + "/log") == b"bob\n"
if seen != b"bob\n": bug("12 s after Bob's close, and after his later marker was seen, a new open read", seen)
PY
