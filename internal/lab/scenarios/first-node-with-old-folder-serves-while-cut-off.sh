#!/bin/bash
# A limit: a file system that began on one node has grown to three, and the first node comes back with a copy of its whole folder from before that.
# While the others are cut off, it cannot know. This holds: with a join line it waits; without one, a device that has worked
# since takes no answer from it; and it stops serving that history once a later node reaches it.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; save one
stop 0; cp -a $T/n0 $T/old; start 0; ready 0
add 1; add 2; start 1 2; ready 1 2
await "all three vote" has 0 node_voters -eq 3
save two; catch_up 1 0; catch_up 2 0
stop 0; kill -STOP ${PID[1]} ${PID[2]}
go_back() { rm -rf $T/n0; cp -a $T/old $T/n0; }

go_back; join_line 0 1 2 >>$T/n0/node.toml; start 0
! within 2 has 0 node_ready -eq 1 || shows "with a join line, the node does not wait for the others"
stop 0

go_back; start 0; await "the node serves its old history" has 0 node_ready -eq 1
cp -a $C/users/ada $C/users/copy
! as copy --timeout 10s ls / || shows "a device that has seen more reads the old history"
! as copy --timeout 10s mkdir /three || shows "a device that has seen more saves in the old history"
kill -CONT ${PID[1]} ${PID[2]}
within 60 grep -q "from before other nodes were added" $T/log0 || shows "the node goes on when the others are back"
all_is_there
fine "no device that knows more is misled"
