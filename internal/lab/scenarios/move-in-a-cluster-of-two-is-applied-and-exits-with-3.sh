#!/bin/bash
# Two nodes. One is moved as the manual says: "node add" first, and then the restart. The command must succeed. CONTROL=1 has three nodes.
. "$(dirname "$0")/nodes.bash"
nodes="0 1"; [ -z "$CONTROL" ] || nodes="0 1 2"
found $nodes; start $nodes; ready $nodes; save first
readdress 1 7411; ada node add $(cat $T/name1) >$T/out 2>&1; code=$?
stop 1; start 1; ready $nodes; all_is_there
[ $code = 0 ] || shows "the move has applied, but 'node add' exited with $code: $(head -1 $T/out)"
fine "the node has moved"
