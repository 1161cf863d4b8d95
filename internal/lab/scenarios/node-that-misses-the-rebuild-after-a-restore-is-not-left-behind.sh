#!/bin/bash
# Three nodes restore one backup, but one does not come up, so the two others are rebuilt as docs/backup.md says.
# When it does come, it must be told that it was left behind, and the working cluster must not be asked to stop or to rebuild.
# CONTROL=1 has it run once with the others, before the rebuild.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; ada mkdir /before || bug "no save"
"$FG" node backup $T/n0 $T/backup >/dev/null 2>&1 || bug "no backup"
crash 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null 2>&1 || bug "no restore"; done
[ -z "$CONTROL" ] || { start 0 1 2; ready 0 1 2; crash 0 1 2; }
start 0 1; for n in 0 1; do await "node $n runs" has $n node_ready -eq 0; done
"$FG" node rebuild $T/n0 0 1 --yes >$T/log-rebuild 2>&1 || bug "no rebuild"
save after; start 2
within 120 grep -q "left behind" $T/log2 || shows "node 2 is not told that it was left behind"
! grep "was not replaced" $T/log[01] || shows "the working cluster takes it for a rival"
fine "node 2 is told"
