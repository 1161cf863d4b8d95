#!/bin/bash
# Two of three machines are lost for good, with their keys. The third has everything. The last resort of the
# runbook for ForkguardNoLeader must bring the files back, and the cluster must grow again.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save one
refuses "cluster that works" 0 0
catch_up 0 1 2
await "node 0 has the block" has 0 node_block_bytes -gt 200000
crash 1 2; rm -rf $T/n1 $T/n2
await "node 0 has no leader" has 0 node_ready -eq 0

for flag in --trust-disk --lost=1,2; do
  "$FG" node run $T/n0 $flag 2>&1 | grep -q "node rebuild" || bug "$flag does not name its successor"
done
refuses "node 1 does not answer" 0 0 1
refuses "no node 7" 0 0 7
rebuild 0 0 && said "whatever only nodes \[1 2\] have"
[ ! -e $T/n0/data/cluster -a ! -e $T/n0/data/rebuild ] || bug "the node was changed without --yes"
must_rebuild 0 0
all_is_there
for n in 1 2; do ada node drain $n || bug "node $n cannot be drained"; done
for n in 1 2; do ada node remove $n || bug "node $n cannot be removed"; done
ready 0; save two
stop 0; start 0; ready 0

add 3; add 4; start 3 4; ready 3 4
await "the new nodes vote" has 0 node_voters -eq 3
stop 3; empty 3; start 3; ready 3
crash 0; save three; all_is_there

# The two wait for the third, which has nothing left but its key, and so does not know the cluster's id.
crash 3 4; empty 0; rm $T/n0/membership; grep '^join' $T/n4/node.toml >>$T/n0/node.toml
start 0 3 4; ready 0 3 4; all_is_there
