#!/usr/bin/env bash
# --watch goes on until it is stopped, and ends only at an alarm or the device's revocation.
# Bob syncs two folders with --watch. He stops the first, and the second exits with 1 and syncs no more. No document says so.
# CONTROL=1: he stops the second, and the first goes on.
. "$(dirname "$0")/lib.bash"; up
mkdir $T/a $T/b
background bob $T/a.log sync --watch $T/a /a; stopped=$LAST; await 20 grep -q 'in step' $T/a.log || exit 2
background bob $T/b.log sync --watch $T/b /b; await 20 grep -q 'in step' $T/b.log || exit 2
other=b; [ -z "$CONTROL" ] || { stopped=$LAST; other=a; }
kill $stopped; sleep 3
echo work >$T/$other/plan
await 20 as alice stat /$other/plan || wrong "the other folder is no longer synced: $(tail -1 $T/$other.log)"
