#!/usr/bin/env bash
# One backup is restored twice, the second time onto nodes that have lost their membership too. A node misses the second
# time, and has saves that it gives up. The two clusters must have different ids.
# Open bug: expected to fail.
. "$(dirname "$0")/rebuild.bash"
restore() { local n; for n; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done; }
id_of() { [ -s $T/n$1/data/cluster ] && od -An -tx1 -j32 -N8 $T/n$1/data/cluster; } # it follows a checksum
found 0 1 2; start 0 1 2; ready 0 1 2; make_dirs first 1
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
stop_together 0 1 2; restore 0 1 2; start 0 1 2; ready 0 1 2
make_dirs between 3
stop_together 0 1 2
rm $T/n0/membership $T/n1/membership || exit 2
restore 0 1
new=$(id_of 0) && old=$(id_of 2) || exit 2
[ "$new" != "$old" ] || { echo "BUG: two histories have one cluster id"; exit 1; }
