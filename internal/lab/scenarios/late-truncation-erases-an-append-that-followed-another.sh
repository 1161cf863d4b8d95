#!/bin/bash
# Two machines open one log with O_TRUNC|O_APPEND. Only then does Alice append, and then Bob. His truncation must not erase her line.
# CONTROL=1: Alice opens without O_TRUNC.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"yesterday\n"); flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
alice = os.open(A + "/log", flags & ~os.O_TRUNC if CONTROL else flags); bob = os.open(B + "/log", flags)
os.write(alice, b"alice\n"); os.fsync(alice); os.close(alice)
try: os.write(bob, b"bob\n"); os.fsync(bob); os.close(bob)
except OSError: pass
if b"alice\n" not in read(A + "/log"): bug("a confirmed append is gone:", read(A + "/log"))
PY
