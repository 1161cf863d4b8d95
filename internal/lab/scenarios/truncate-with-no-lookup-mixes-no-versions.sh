#!/usr/bin/env bash
# Alice has written to many pages of a shared mapping, and Bob saves the file. Her truncate through /proc/self/fd
# must return, and mix no versions. Her stores may have come after his save, so it fails: his version stays, and all her stores are kept.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout -s KILL 60 python3 - $T/alice/f $T/bob/f $C/users/alice <<'END' || exit 1
import errno, glob, mmap, os, sys, time
alice, bob, home = sys.argv[1:]
def put(text):
    with open(bob, "wb") as f: f.write(text)
size = 16 * mmap.PAGESIZE
put(b"o" * size)
f = os.open(alice, os.O_RDWR)
memory = mmap.mmap(f, size)
for at in range(0, size, 2 * mmap.PAGESIZE): memory[at] = ord("A")
put(b"n" * size)
try: os.truncate(f"/proc/self/fd/{f}", size - 1); sys.exit("the truncation has succeeded")
except OSError as e: assert e.errno == errno.EIO
memory.close()
try: os.close(f); sys.exit("close has confirmed the stores")
except OSError as e: assert e.errno == errno.EIO
assert open(bob, "rb").read() == open(alice, "rb").read() == b"n" * size
def copies():
    try: return [open(copy, "rb").read() for copy in glob.glob(home + "/unsaved/*/*-f")]
    except FileNotFoundError: return None
while copies() != [(b"A" + b"o" * (2 * mmap.PAGESIZE - 1)) * 8]: time.sleep(.05) # The last pages join it just after the close.
END
