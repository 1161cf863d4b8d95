#!/usr/bin/env bash
# Alice truncates a file and writes to it. Bob then rewrites it with `flock LOCK cp NEW FILE`.
# Her close may fail, but must not erase what he saved.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; echo old >$T/alice/f && mkfifo $T/written $T/go || exit 2
python3 -c 'import sys
with open(sys.argv[1], "wb", 0) as f: f.write(b"Alice"); open(sys.argv[2], "w").close(); open(sys.argv[3]).read()' $T/alice/f $T/written $T/go &
cat $T/written; echo Bob >$T/new; flock $T/bob/lock cp $T/new $T/bob/f || exit 2
: >$T/go; wait
got=$(cat $T/bob/f); echo "the file holds $got"; [ "$got" = Bob ]
