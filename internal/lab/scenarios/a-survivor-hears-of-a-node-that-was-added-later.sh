#!/bin/bash
# Learner 5 is down while learner 6 is added. Then all voters are lost.
# Node 5 must hear of node 6 before it takes a vote, and the two must serve what only node 6 holds.
. "$(dirname "$0")/runbook.bash"
# All at once, so that no learner gets a vote meanwhile.
stop_together() { local n; for n; do kill ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; }

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
ada mkdir /first || exit 2
catch_up 5 0 1 2 3 4
stop 5
add 6; start 6; ready 6
ada mkdir /late || exit 2
catch_up 6 0 1 2 3 4
stop_together 0 1 2 3 4 6

run 6 --lost 0,1,2,3,4; run 5 --lost 0,1,2,3,4
await "node 5 hears of node 6" grep -q "from before other nodes were added" $T/log5
stop 5
run 5 --lost 0,1,2,3,4 --trust-disk
ada ls /late || bug "/late is lost"
echo "ok: the survivors serve all saves"
