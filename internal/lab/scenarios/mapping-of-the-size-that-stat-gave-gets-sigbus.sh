#!/bin/bash
# Alice writes at a file's end through O_RDWR, and Bob appends. She asks stat for the size, and maps that much of her
# descriptor. Its last byte must be readable. CONTROL=1 leaves his append out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
import ctypes
save(A + "/d/f", b"base;")
if os.fork() == 0:
    fd = os.open(A + "/d/f", os.O_RDWR); os.pwrite(fd, b"alice;", 5)
    if not CONTROL: save(B + "/d/f", b"b" * 5000, "ab")
    size = os.stat(A + "/d/f").st_size
    print("stat gives", size, "and pread", len(os.pread(fd, size, 0)), flush=True)
    libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
    ctypes.string_at(libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0)), size)
    os._exit(0)
status = os.wait()[1]
if os.WIFSIGNALED(status): bug("it was killed by", signal.Signals(os.WTERMSIG(status)).name)
assert status == 0
PY
