#!/usr/bin/env bash
# Learner 5 is down while nodes 6 and 7 are added, and node 6 gets a vote. Then nodes 0 to 4 are lost, and the others are started
# one by one. There is only one history, so no node may say that there are two. With CONTROL=1, node 6 is started before node 5.
. "$(dirname "$0")/runbook.bash"
crash_together() { local n; for n; do kill -9 ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; } 2>/dev/null

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
ada mkdir /first || exit 2
catch_up 5 0 1 2 3 4
stop 5
add 6; start 6; ready 6
crash 4
await "node 6 gets a vote" grep -q 'voters="\[.* 6\]"' $T/log6
add 7; start 7; catch_up 7 6
ada mkdir /late || exit 2
catch_up 6 0 1 2 3
crash_together 0 1 2 3; stop 6 7

[ -z "$CONTROL" ] || run 6 --lost 0,1,2,3,4
run 5 --lost 0,1,2,3,4
if [ -z "$CONTROL" ]; then
  await "node 5 asks for the others" grep -q "start every node that is left" $T/log5
  run 6 --lost 0,1,2,3,4
fi
await "node 5 hears of node 6" grep -q "from before other nodes were added" $T/log5
sleep 8 # node 6 waits for node 7, and node 5 judges after three seconds
run 7 --lost 0,1,2,3,4
ada ls /late || bug "/late is lost"
! grep "different histories" $T/log[567] || bug "a node says that the one history is two"
echo "ok: no node was blamed"
