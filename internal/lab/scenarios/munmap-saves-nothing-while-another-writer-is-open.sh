#!/usr/bin/env bash
# A program opens a file, maps it, closes the descriptor, writes through the mapping and unmaps it. That must be saved
# just after munmap, though an idle program has the file open for writing. IDLE=O_RDONLY is the control.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T/alice/f $T/bob/f ${IDLE:-O_RDWR} <<'PY'
import ctypes, os, sys, time
from ctypes import c_int, c_long, c_size_t, c_void_p
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
alice, bob, how = sys.argv[1:]
def save(text):
    with open(bob, "w") as f: f.write(text)
save("old")
idle = os.open(alice, getattr(os, how))
if os.fork() == 0:
    libc = ctypes.CDLL(None); libc.mmap.restype = c_void_p
    libc.mmap.argtypes = [c_void_p, c_size_t, c_int, c_int, c_int, c_long]
    os.close(idle); fd = os.open(alice, os.O_RDWR); p = libc.mmap(None, 3, 3, 1, fd, 0); os.close(fd)
    ctypes.memmove(p, b"MAP", 3); os._exit(libc.munmap(c_void_p(p), c_size_t(3)))
assert os.wait()[1] == 0
end = time.time() + 30
while (first := open(bob).read()) != "MAP" and time.time() < end: time.sleep(.1)
print("after munmap and exit, Bob reads", repr(first))
save("Bob's later work"); os.close(idle)
last = open(bob).read(); print("after Bob's save, and the close of a descriptor that wrote nothing:", repr(last))
sys.exit(0 if (first, last) == ("MAP", "Bob's later work") else 1)
PY
