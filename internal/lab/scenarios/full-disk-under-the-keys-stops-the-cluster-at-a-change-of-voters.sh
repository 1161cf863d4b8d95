#!/bin/bash
# Four nodes, each with data/ on a disk of its own. On two, the disk with the node's folder fills up, as a root disk does.
# They could not record a change of voters, so they must say so beforehand, and only until there is room.
. "$(dirname "$0")/nodes.bash"
for n in 0 1 2 3; do mkdir $T/n$n $T/data$n; mount -t tmpfs -o size=1m,mode=700 none $T/n$n || exit 2; MOUNTS="$MOUNTS $T/n$n"; done
found 0 1 2 3; for n in 0 1 2 3; do mkdir -p $T/n$n/data; mount --bind $T/data$n $T/n$n/data || exit 2; done
start 0 1 2 3; ready 0 1 2 3; save first
is_told() { cat /dev/zero >>$T/n$1/filler 2>/dev/null; ada mkdir /$RANDOM$RANDOM; status_says "^node $1: .*folder with its key" && ! is_ready $1; }
for n in 1 2; do within 120 is_told $n || shows "node $n is ready, and reports no trouble"; done
rm $T/n[12]/filler; ready 1 2
crash 3; save second
fine "the trouble is reported"
