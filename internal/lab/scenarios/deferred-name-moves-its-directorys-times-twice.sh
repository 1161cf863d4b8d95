#!/usr/bin/env bash
# With --writeback, a directory shows the time at which a name was added to it, changed or removed. Saving that change must not move its times again.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mkdir $T/alice/d || exit 2
python3 -c 'import os, sys
d = os.open(sys.argv[1], os.O_RDONLY)
times = lambda: (lambda s: (s.st_mtime_ns, s.st_ctime_ns))(os.fstat(d))
def create(name, flags): fd = os.open(name, os.O_WRONLY | os.O_CREAT | flags, dir_fd=d); os.write(fd, b"x"); os.close(fd)
def check(what):
    shown = times()
    os.fsync(d)
    if times() != shown: sys.exit(f"saving {what} has moved the times from {shown} to {times()}")
for i in range(200):
    os.mkdir(str(i), dir_fd=d); check("a mkdir")
for i in range(10):
    create("a", 0); check("a new file")
    create("b", os.O_EXCL); check("a claimed file")
    os.rename("a", "c", src_dir_fd=d, dst_dir_fd=d); check("a rename")
    os.rename("b", "c", src_dir_fd=d, dst_dir_fd=d); check("a rename over a file")
    os.unlink("c", dir_fd=d); check("a removal")' $T/alice/d
