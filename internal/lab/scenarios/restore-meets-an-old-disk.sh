#!/usr/bin/env bash
# Three nodes. Two are restored from a backup, and the third keeps its data. They must not mix, and must say
# why they wait. After a rebuild the two serve, and the third is told that it was left behind.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
stop 0; empty 0
"$FG" node restore $T/n0 $T/backup 2>&1 | grep -q "cluster that works" || bug "one node of a working cluster is restored"
start 0; ready 0
ada mkdir /later || exit 2
catch_up 2 0 1; stop 0 1 2

for n in 0 1; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2
await "cluster status says why nothing is served" status_says "node 2 is in another cluster"
must_rebuild 0 0 1
ready 0 1
ada resume $(ada resume) || bug "resume fails"
is_left_behind 2
save c; all_is_there
! ada ls /later || bug "the histories have mixed"
