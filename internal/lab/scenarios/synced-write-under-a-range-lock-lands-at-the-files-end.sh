#!/bin/bash
# Alice and Bob lock different ranges beyond a file's end. Bob fills his first. Alice then fills hers with two pwrites
# through O_WRONLY|O_DSYNC. Both must stay at their offsets. CONTROL=1 has Bob write last.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
R = 512
for attempt in range(10):
    name = "/d/f%d" % attempt
    save(A + name, b"h" * R)
    a = os.open(A + name, os.O_WRONLY | os.O_DSYNC); fcntl.lockf(a, fcntl.LOCK_EX, 2 * R, R)
    def bob():
        b = os.open(B + name, os.O_WRONLY); fcntl.lockf(b, fcntl.LOCK_EX, R, 3 * R)
        os.pwrite(b, b"B" * R, 3 * R); os.close(b)
    if not CONTROL: bob()
    os.pwrite(a, b"1" * R, R); os.pwrite(a, b"2" * R, 2 * R); os.close(a)
    if CONTROL: bob()
    got = read(B + name)
    if got != b"h" * R + b"1" * R + b"2" * R + b"B" * R: bug("attempt", attempt, "the records are", got[::R], "and not h12B")
PY
