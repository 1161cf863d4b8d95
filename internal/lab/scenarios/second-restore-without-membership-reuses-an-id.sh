#!/usr/bin/env bash
# One backup is restored twice, both times onto nodes that have lost their membership too. A node misses the second
# time, and has saves that it gives up. The two clusters must have different ids, and their histories must not mix.
. "$(dirname "$0")/rebuild.bash"
all="0 1 2 3 4"
restore() { local n; for n; do empty $n; rm $T/n$n/membership && "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done; }
id_of() { [ -s $T/n$1/data/cluster ] && od -An -tx1 -j32 -N8 $T/n$1/data/cluster; } # it follows a checksum
found $all; start $all; ready $all; make_dirs first 1
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
stop_together $all; restore $all; start $all; ready $all
make_dirs between 3; catch_up 0 1 2 3 4
stop_together $all; restore 1 2 3 4; start $all
have_one_id() { [ $(for n in 1 2 3 4; do id_of $n; done | sort -u | wc -l) = 1 ]; }
await "the four agree on an id" have_one_id
new=$(id_of 1) && old=$(id_of 0) || exit 2
[ "$new" != "$old" ] || bug "two histories have one cluster id"
await "node 0 is said to be in another cluster" grep -q "node 0 is in another cluster" $T/log1
# The four cannot tell this from their folders having gone back, so it takes the operator to give up node 0's saves.
stop 0; must_rebuild 1 1 2 3 4
await "node 1 votes" has 1 node_voter -eq 1
ada resume $(ada resume) || bug "resume fails"
start_and_listen 0; rejoin 0; ready $all
has_dirs first1
! ada ls /between1 || bug "the histories have mixed"
