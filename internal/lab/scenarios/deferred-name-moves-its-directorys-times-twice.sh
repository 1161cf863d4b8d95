#!/usr/bin/env bash
# With --writeback, a directory shows the time at which a name was added to it. Saving that change must not move its times again.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mkdir $T/alice/d || exit 2
python3 -c 'import os, sys
d = os.open(sys.argv[1], os.O_RDONLY)
for i in range(200):
    os.mkdir(str(i), dir_fd=d)
    shown = os.fstat(d).st_mtime_ns
    os.fsync(d)
    moved = os.fstat(d).st_mtime_ns - shown
    if moved: sys.exit(f"the save moved the mtime by {moved} ns")' $T/alice/d
