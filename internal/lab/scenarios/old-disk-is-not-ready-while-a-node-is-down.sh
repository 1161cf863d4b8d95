#!/bin/bash
# Five nodes. Node 3's data goes back while node 4 is down. Like an emptied node, it must fail /readyz until
# node 4 has answered, since that may hold the only other copy of a block that it has lost.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; save first
stop 3; cp -a $T/n3/data $T/old; start 3; ready 3; save second
stop 4 3; rm -rf $T/n3/data; mv $T/old $T/n3/data; start 3
await "node 3 serves" has 3 node_ready -eq 1
! within 8 is_ready 3 || shows "node 3 passes /readyz on an old disk while node 4 is down"
start 4; ready 3 4; all_is_there
fine "it has waited"
