#!/usr/bin/env bash
# Learner 5 is down while node 6 is added and gets a vote. Then nodes 0 to 4 are lost. Node 5 is started first, and asks
# for every node that is left. Once node 6 runs, node 5 must catch up with it. With CONTROL=1, node 6 is started first.
. "$(dirname "$0")/runbook.bash"
crash_together() { local n; for n; do kill -9 ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; } 2>/dev/null

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
ada mkdir /first || exit 2
catch_up 5 0 1 2 3 4
stop 5
add 6; start 6; ready 6
crash 4
await "node 6 gets a vote" grep -q 'voters="\[.* 6\]"' $T/log6
ada mkdir /late || exit 2
catch_up 6 0 1 2 3
crash_together 0 1 2 3; stop 6

[ -z "$CONTROL" ] || run 6 --lost 0,1,2,3,4
run 5 --lost 0,1,2,3,4
if [ -z "$CONTROL" ]; then
  await "node 5 asks for the others" grep -q "start every node that is left" $T/log5
  run 6 --lost 0,1,2,3,4
fi
ada ls /late || bug "/late is lost"
catch_up 5 6
echo "ok: node 5 has caught up"
