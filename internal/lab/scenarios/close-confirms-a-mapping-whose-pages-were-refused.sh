#!/bin/bash
# A program fills a file through a mapping, as linkers do, with too little room in the home, and another opens and closes it.
# The writer's close must fail, or the whole file must be saved.
# CONTROL=1: the home has room.
. "$(dirname "$0")/lib.bash"; ROOM=40m; [ "$CONTROL" = 1 ] && ROOM=400m; . "$(dirname "$0")/cramped.bash"
echo good >$D/out || exit 2
python3 - $D/out <<'PY'
import mmap, os, subprocess, sys
size = 45 << 20
try:
    fd = os.open(sys.argv[1], os.O_RDWR | os.O_TRUNC); os.posix_fallocate(fd, 0, size)
except OSError: sys.exit(3)
import ctypes
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
pages = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(size), 3, mmap.MAP_SHARED, fd, ctypes.c_long(0)))
ctypes.memset(pages, 120, size); libc.munmap(pages, ctypes.c_size_t(size))
subprocess.run(["head", "-c1", sys.argv[1]], capture_output=True)
try: os.close(fd)
except OSError: sys.exit(3)
PY
case $? in 0) ;; 1) exit 2 ;; *) exit 0 ;; esac
as bob cat /d/out >$T/got || exit 2; zeros=$(tr -d x <$T/got | wc -c); [ $zeros = 0 ] && exit 0
echo "fallocate, munmap and close succeeded, but $zeros of the saved file's $(wc -c <$T/got) bytes are not what was written"; exit 1
