#!/usr/bin/env bash
# tmpfs dates only the first write to a mapped page, so a sync does not see the next. See journal/bugs/sync-missed-a-write-through-a-mapping.md.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/folder || exit 2
mount -t tmpfs none $T/folder || exit 77
MOUNTS=$T/folder
printf 0 >$T/folder/data
python3 - $T/folder/data "$FG" --home $C/users/bob sync $T/folder /team <<'P' || exit 2
import mmap, os, subprocess, sys, time
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 1)
for digit in b"12":
    mapped[0] = digit
    time.sleep(.2)
    subprocess.run(sys.argv[2:], check=True)
P
[ "$(as alice cat /team/data)" = 2 ] || shows "the second write was not sent"
