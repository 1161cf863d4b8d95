#!/usr/bin/env bash
# A mount has the manual's flags for builds, and is the only writer below a directory with readers of its own. No call may fail.
# CONTROL=1 gives the directory no readers.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out || exit 2
[ -n "$CONTROL" ] || as alice rule set /out --readers everyone --writers bob || exit 2
mount_as bob --stale 10s --writeback; mkdir $T/bob/out/build || exit 2
python3 - $T/bob/out/build/log <<'P'
import os, sys, time
for i in range(200):
    try:
        with open(sys.argv[1], "a") as f: f.write("line\n")
        os.stat(sys.argv[1])
    except OSError as e: sys.exit(f"line {i}: {e}")
    if i % 10 == 0: time.sleep(.1)
P
