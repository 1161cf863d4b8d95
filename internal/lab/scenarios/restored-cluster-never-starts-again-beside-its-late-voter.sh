#!/bin/bash
# Five nodes restore one backup. Four serve, while the fifth has only what it has restored. Then the four lose power.
# All five are started, and must serve. CONTROL=1 starts the fifth before the power cut.
# END=stop stops the four in good order, and DOWN names those that go down.
. "$(dirname "$0")/nodes.bash"
all="0 1 2 3 4"; down=${DOWN:-0 1 2 3}
found $all; start $all; ready $all; save before
"$FG" node backup $T/n0 $T/backup >/dev/null 2>&1 || bug "no backup"
crash $all
for n in $all; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null 2>&1 || bug "no restore"; done
cp -a $T/n4 $T/restored; start $all; ready $all
crash 4; rm -r $T/n4; mv $T/restored $T/n4; save after
[ -z "$CONTROL" ] || { start 4; ready 4; }
${END:-crash} $down; start $down
[ -n "$CONTROL" ] || start 4
ada ls /after >/dev/null || shows "all five nodes run on sound disks, and none serves"
fine "the cluster serves"
