#!/bin/bash
# Five nodes restore one backup. Four serve, while the fifth has only what it has restored. Then the four lose power.
# All five are started, and must serve. CONTROL=1 starts the fifth before the power cut.
# END=stop stops the four in good order, and DOWN names those that go down.
. "$(dirname "$0")/nodes.bash"
all="0 1 2 3 4"
found $all; start $all; ready $all; save before
"$FG" node backup $T/n0 $T/backup >/dev/null 2>&1 || bug "no backup"
crash $all
for n in $all; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null 2>&1 || bug "no restore"; done
for n in $all; do cp -a $T/n$n $T/restored$n; done
start $all; ready $all
id_in() { od -An -tx1 -j32 -N8 $1/data/cluster; } # it follows a checksum
late=4; [ "$(id_in $T/n4)" != "$(id_in $T/restored4)" ] || late=3 # its own id must have lost
down=${DOWN:-${all/$late/}}
crash $late; rm -r $T/n$late; mv $T/restored$late $T/n$late; save after
[ -z "$CONTROL" ] || { start $late; ready $late; }
${END:-crash} $down; start $down
[ -n "$CONTROL" ] || start $late
ada ls /after >/dev/null || shows "all five nodes run on sound disks, and none serves"
fine "the cluster serves"
