#!/bin/bash
# Bob maps a file, closes it, and writes through the mapping while he may not save. A later fsync must fail, or the bytes must be kept.
# CONTROL=1: the rule stays.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2; mount_as bob
py <<'PY'
import ctypes, glob
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
def writers(who): CONTROL or subprocess.run([os.environ["FG"], "--home", T + "/c/users/alice", "rule", "set", "/d", "--writers", who], check=True)
save(B + "/d/f", b"........"); fd = os.open(B + "/d/f", os.O_RDWR)
pages = libc.mmap(None, 8, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0)); os.close(fd)
ctypes.memmove(pages, b"new work", 8)
writers("alice"); assert libc.munmap(ctypes.c_void_p(pages), 8) == 0; time.sleep(2); writers("everyone"); time.sleep(3)
try:
    with open(B + "/d/f", "r+b") as f: os.fsync(f)
except OSError: sys.exit()
if read(B + "/d/f") != b"new work" and not glob.glob(T + "/c/users/bob/unsaved/*"): bug("no call failed, nothing is kept, and the file holds", read(B + "/d/f"))
PY
