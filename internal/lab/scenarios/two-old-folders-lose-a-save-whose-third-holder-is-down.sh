#!/bin/bash
# Five nodes. A save is confirmed by nodes 0, 1 and 2 while the others are down. Then all lose power. Nodes 0 and 1 come back
# on old copies of their whole folders, and node 2 comes back late. The others must wait for it. CONTROL=1 gives only node 0 an old one.
. "$(dirname "$0")/nodes.bash"
old="0 1"; [ -z "$CONTROL" ] || old=0
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; enrol bob; save first
for n in $old; do stop $n; cp -a $T/n$n $T/old$n; start $n; ready $n; done
stop 3 4
save confirmed
crash 0 1 2
for n in $old; do rm -rf $T/n$n; mv $T/old$n $T/n$n; done
start 0 1 3 4
as bob --timeout 15s mkdir /later 2>/dev/null && echo "the cluster saves without node 2"
start 2
as bob --timeout 60s cat /confirmed | cmp - $T/saved/confirmed || { ada ls /; shows "a confirmed save is lost, though node 2 had it"; }
all_is_there
fine "the save is there"
