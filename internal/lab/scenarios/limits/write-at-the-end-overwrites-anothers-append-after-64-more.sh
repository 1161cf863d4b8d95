#!/usr/bin/env bash
# A write at a file's end without O_APPEND never replaces another machine's append; it follows it, or fails.
# A program opens a shared log for update, reads to its end, and writes there a while later. If another machine has appended over
# 64 times meanwhile, the write and its close succeed, and erase one of those saved lines. The mount remembers 64 former ends, and
# drops the second oldest, since only the first is thought to have a descriptor at it (internal/access/vfs/size.go:200).
# CONTROL=1 has 30 appends instead of 100.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
mount_as alice; mount_as bob
appends=100; [ -z "$CONTROL" ] || appends=30
timeout -s KILL 200 python3 - $T/alice/log $T/bob/log $appends <<'P' >$T/outcome || broken "$(cat $T/outcome)"
import os, sys, time
mine, theirs, appends = sys.argv[1], sys.argv[2], int(sys.argv[3])
saved = b""
def append(n):
    global saved
    line = b"bob's line %03d\n" % n
    with open(theirs, "ab") as f:
        f.write(line)
    saved += line
def await_size(fd):  # as `tail -f` would
    while os.fstat(fd).st_size < len(saved):
        os.stat(mine)
        time.sleep(.02)
append(0)
fd = os.open(mine, os.O_RDWR)
append(1)
await_size(fd)
os.lseek(fd, 0, os.SEEK_END)
for n in range(2, 2 + appends):
    append(n)
    await_size(fd)
try:
    os.write(fd, b"alice's remark\n")
    os.close(fd)
    print("alice's write and close succeeded")
except OSError as e:
    print("alice was refused:", e)
open(os.path.dirname(os.path.dirname(mine)) + "/saved", "wb").write(saved)
P
cat $T/outcome
as carol cat /log >$T/now || broken "no read"
missing=$(grep -vxFf $T/now $T/saved)
[ -z "$missing" ] || shows "a saved append was overwritten: $missing"
fine "all of bob's lines are there"
