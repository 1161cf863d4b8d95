#!/bin/bash
# A program on Alice's mount has begun to rewrite a log. New opens there must see what Bob appends. CONTROL=1: it has called fsync.
# See journal/bugs/unsaved-truncation-hides-anothers-saves.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"yesterday\n"); fd = os.open(A + "/log", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"alice\n")
if CONTROL: os.fsync(fd)
save(B + "/log", b"bob\n", "ab"); save(B + "/done", b"yes"); time.sleep(12)
assert read(A + "/done") == b"yes"
seen = read(A + "/log"); os.close(fd)
assert read(A + "/log") == b"alice\nbob\n"
if seen != b"alice\nbob\n": bug("12 s after Bob's close, and after his later marker was seen, a new open read", seen)
PY
