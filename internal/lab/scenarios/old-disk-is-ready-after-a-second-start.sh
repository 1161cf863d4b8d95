#!/bin/bash
# Five nodes. Node 3's data goes back while node 4 is down, so it fails /readyz. It must still do so after a restart,
# since node 4 may hold the only other copy of a block that it has lost. CONTROL=1 leaves the restart out.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; save first
await "node 3 has a generation" test -f $T/n3/generation
stop 3; cp -a $T/n3/data $T/old; start 3; ready 3; save second
stop 4 3; rm -rf $T/n3/data; mv $T/old $T/n3/data; start 3
await "node 3 serves" has 3 node_ready -eq 1
! within 4 is_ready 3 || bug "node 3 passes /readyz at its first start"
[ -n "$CONTROL" ] || { stop 3; start 3; await "node 3 serves" has 3 node_ready -eq 1; }
! within 4 is_ready 3 || shows "after a restart, node 3 passes /readyz on an old disk, though node 4 has never answered it"
start 4; ready 3 4; all_is_there
fine "it has waited"
