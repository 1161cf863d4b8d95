#!/bin/bash
# Node 0 is down while nodes 5 and 6 are added, and one takes its vote. Then nodes 1 to 4 are lost. Node 0 knows of
# neither newcomer. It must not go on without them, and together they must serve what only the newcomers hold.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4
make_dirs first 1; catch_up 0 1 2 3 4
stop 0
add 5; start 5
await "node 5 gets a vote" has 5 node_voter -eq 1
add 6; start 6
make_dirs late 1; catch_up 5 1 2 3 4; catch_up 6 5
crash_together 1 2 3 4; stop_together 5 6

start_and_listen 0
refuses "no node 5" 0 0 5
refuses "does not answer" 0 0 $(cat $T/name5)
start_and_listen 5 6
refuses "node 6 runs" 0 0 $(cat $T/name5)
has 0 node_leader -eq 0 || bug "node 0 goes on alone"
must_rebuild 0 0 $(cat $T/name5 $T/name6)
! grep "set aside" $T/said || bug "the one history is taken for two"
has_dirs first1 late1
catch_up 0 5 6
await "node 0 serves" has 0 node_voter -eq 1
crash 5; make_dirs after 1
