#!/usr/bin/env bash
# A cluster with three zones is restored, each node with its own share, and then loses a zone. Later it is rebuilt
# from two nodes, which the others rejoin, and loses that zone again. No file may be lost.
. "$(dirname "$0")/rebuild.bash"
all="0 1 2 3 4 5 6"
is_safe() { ada cluster lost 2>&1 | grep -q '^zones: any one can be lost'; }
found $all; start $all; ready $all
ada node zone a=0,1,2 b=3,4 c=5,6 || exit 2
for i in $(seq 20); do save before$i; done
"$FG" node backup $T/n0 $T/backup >/dev/null || bug "the backup fails"

crash_together $all
for n in $all; do empty $n; "$FG" node restore --own-share $T/n$n $T/backup >/dev/null || bug "node $n cannot be restored"; done
start $all; ready $all
ada resume $(ada resume) || bug "resume fails"
await "any zone can be lost after the restore" is_safe
crash_together 0 1 2; for n in 0 1 2; do empty $n; done
save restored; all_is_there
start 0 1 2; ready 0 1 2
await "any zone can be lost again" is_safe

crash_together $all
start_and_listen 0 5
must_rebuild 0 0 5
ada mkdir /alone || bug "no save after the rebuild"
for n in 1 2 3 4 6; do "$FG" node rejoin $T/n$n || bug "node $n cannot rejoin"; done
start 1 2 3 4 6; ready $all
await "any zone can be lost after the rebuild" is_safe
crash_together 0 1 2; for n in 0 1 2; do empty $n; done
save rebuilt; all_is_there
