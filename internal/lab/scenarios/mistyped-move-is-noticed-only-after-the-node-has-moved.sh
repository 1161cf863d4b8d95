#!/bin/bash
# A node of two is given a mistyped address, and is restarted at the right one, which the other has never heard of.
# A join line must bring them together for long enough to correct the address.
. "$(dirname "$0")/nodes.bash"
found 0 1; start 0 1; ready 0 1; save first
ada node add $(sed s/:7401/:7141/ $T/name1) >/dev/null || bug "node 1 cannot be moved"
knows_of_the_move() { grep -qa :7141 $T/n0/membership; }
await "node 0 knows of the move" knows_of_the_move
stop 1 0; readdress 1 7411
join_line 0 1 >>$T/n0/node.toml
start 0 1
await "node 0 has caught up, and goes by the policy again" grep -qa :7411 $T/n0/membership
as ada --timeout 60s node add $(cat $T/name1) >/dev/null || shows "the address cannot be corrected"
ready 0 1; save second; all_is_there
fine "the node has moved"
