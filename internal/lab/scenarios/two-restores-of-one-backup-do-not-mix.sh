#!/usr/bin/env bash
# One backup is restored twice, and a node misses the second time. It has saves that the second restore gives up.
. "$(dirname "$0")/rebuild.bash"
all="0 1 2 3 4"
restore() { local n; for n; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done; }
found $all; start $all; ready $all; make_dirs first 1
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
stop_together $all; restore $all; start $all; ready $all
make_dirs between 3; catch_up 4 0 1 2 3
stop_together $all; restore 0 1 2 3; start $all
await "node 0 serves" has 0 node_voter -eq 1
ada resume $(ada resume) || bug "resume fails"
is_left_behind 4
has_dirs first1
! ada ls /between1 || bug "the histories have mixed"
