#!/bin/bash
# F_GETLK reports a write lock on the whole file, for a byte that no program has ever locked.
# A program on Alice's mount keeps locking byte 0. Bob has the file open, and Alice has renamed it since he opened it.
# The control does not rename the file.
. "$(dirname "$0")/lib.bash"
py <<'PY'
import struct
A = Mount("alice"); B = Mount("bob")
os.mkdir(A + "/d"); save(A + "/d/f", b"x" * 200)
his = os.open(B + "/d/f", os.O_WRONLY); hers = os.open(A + "/d/f", os.O_RDWR)
if not CONTROL: os.rename(A + "/d/f", A + "/d/g")
def busy():
    while True: fcntl.lockf(hers, fcntl.LOCK_EX, 1, 0); fcntl.lockf(hers, fcntl.LOCK_UN, 1, 0); time.sleep(.01)
in_background(busy); time.sleep(2)
for _ in range(5):
    kind, _, start, length, _ = struct.unpack("hhqqi4x", fcntl.fcntl(his, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 100, 1, 0)))
    if kind != fcntl.F_UNLCK: bug(f"F_GETLK of byte 100, which nobody locks, reports a lock of type {kind} from {start} with length {length}")
fine("byte 100 is free")
PY
