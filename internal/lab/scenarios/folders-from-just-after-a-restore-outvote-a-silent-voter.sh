#!/bin/bash
# Five nodes restore a backup, and make a save. Four folders go back to just after the restore, and the fifth node is down.
# The four must wait for it, and say so. When it is back, a rebuild keeps the save.
. "$(dirname "$0")/rebuild.bash"
all="0 1 2 3 4"
found $all; start $all; ready $all; make_dirs before 1
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
crash_together $all
for n in $all; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null && cp -a $T/n$n $T/restored$n || exit 2; done
start $all; ready $all; make_dirs after 1; catch_up 4 0 1 2 3
stop_together $all
for n in 0 1 2 3; do rm -r $T/n$n; mv $T/restored$n $T/n$n; : >$T/log$n; done
start 0 1 2 3
# A node repeats that every four seconds, and its patience with a voter that it can do without is three.
keeps_waiting() {
  ! has 0 node_ready -eq 1 || bug "four nodes serve without the save"
  [ $(tac $T/log0 | sed '/msg=serving/q' | grep -c 'nodes \[4\] do not answer') -ge 2 ]
}
await "node 0 says that it waits for node 4" keeps_waiting
start_and_listen 4; must_rebuild 0 $all
ready $all; has_dirs before1 after1
