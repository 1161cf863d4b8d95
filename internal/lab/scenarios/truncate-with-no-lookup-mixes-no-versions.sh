#!/usr/bin/env bash
# Alice has written to many pages of a shared mapping, and Bob saves the file. Her truncate through /proc/self/fd
# must return, and what she saves must be her whole version.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout -s KILL 60 python3 - $T/alice/f $T/bob/f <<'END' || exit 1
import mmap, os, sys
alice, bob = sys.argv[1:]
def put(text):
    with open(bob, "wb") as f: f.write(text)
size = 16 * mmap.PAGESIZE
put(b"o" * size)
f = os.open(alice, os.O_RDWR)
memory = mmap.mmap(f, size)
for at in range(0, size, 2 * mmap.PAGESIZE): memory[at] = ord("A")
hers = memory[:-1]
put(b"n" * size)
os.truncate(f"/proc/self/fd/{f}", size - 1)
memory.close()
os.close(f)
assert open(bob, "rb").read() == hers
END
