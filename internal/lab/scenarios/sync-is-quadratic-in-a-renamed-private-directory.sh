#!/usr/bin/env bash
# A directory of 5,000 files of one size is renamed inside a private directory. Its sync must not take much more CPU than the first did.
# CONTROL=1: the directory above is not private.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir -p /team/hr || exit 2
[ -n "$CONTROL" ] || as alice rule set /team/hr --readers alice >/dev/null || exit 2
as alice sync $T/folder /team && mkdir $T/folder/hr/a || exit 2
for i in $(seq 10000 14999); do echo $i >$T/folder/hr/a/$i; done
TIMEFORMAT=%U; cpu() { { time as alice sync $T/folder /team >/dev/null 2>&1; } 2>&1; }
first=$(cpu) && mv $T/folder/hr/a $T/folder/hr/b && renamed=$(cpu) || exit 2
echo "seconds of CPU: $first for the first sync, $renamed for the rename"
awk "BEGIN { exit !($renamed < 5 * $first) }" || shows "the rename is far slower"
