#!/bin/bash
# The runbooks for ForkguardNoLeader, ForkguardNodeBehind and ForkguardSavesStuck. One of three nodes is down and
# another crashes. First the third is started on an empty disk, and the next time the other two are rebuilt.
# The third then comes back, and rejoins.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first

lose_the_leader() {
  crash 2; save $1
  crash 0 1; start 0 1
  await "cluster status says whom the voters wait for" status_says 'not voting yet: nodes \[2\]'
  await "the log says so too" grep -q 'not voting yet' $T/log0
  for n in 0 1; do
    await "node $n says that it does not lead" has $n node_leader -eq 0
    await "node $n says that it is not ready" has $n node_ready -eq 0
  done
}

lose_the_leader second
head -c 100 /dev/urandom >$T/saved/stuck
ada put $T/saved/stuck /stuck & stuck=$!; PIDS="$PIDS $!"
empty 2; start 2
wait $stuck || bug "the save that waited has failed"
ready 0 1 2; all_is_there

: >$T/log0
lose_the_leader third
from_page 'node rebuild DIR 0 1$' 0 || bug "the plan cannot be shown"
from_page 'node rebuild DIR 0 1 --yes' 0 || bug "the rebuild fails"
ready 0 1; save rebuilt; all_is_there

start 2; is_left_behind 2
save beside; all_is_there
from_page 'node rejoin' 2 || bug "node 2 cannot rejoin"
stop 2; start 2; ready 2
await "node 2 votes" has 2 node_voter -eq 1
crash 0; save rejoined; all_is_there
