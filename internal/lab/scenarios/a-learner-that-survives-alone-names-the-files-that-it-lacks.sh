#!/bin/bash
# From 16 nodes on, a learner is fed only the small files that it owns. All other nodes are lost, and it is rebuilt alone.
# Each file must then be read right or be named as lost, and all must return with a former voter.
. "$(dirname "$0")/rebuild.bash"
all=$(seq 0 15)
found $all; start $all; ready $all
for i in $(seq 12); do echo "text $i" | ada put - /small$i || bug "/small$i cannot be saved"; done
catch_up 15 $(seq 0 14); crash_together $(seq 0 14)
await "node 15 has lost its leader" has 15 node_ready -eq 0
must_rebuild 15 15; await "node 15 serves" has 15 node_ready -eq 1
ada cluster lost >$T/lost 2>&1
grep -q /small $T/lost || bug "no file is named, though this node owns few"
for i in $(seq 12); do
  grep -qE "/small$i( |\$)" $T/lost && continue
  rm -rf $C/users/ada/cache
  [ "$(ada cat /small$i)" = "text $i" ] || bug "/small$i is neither there nor named"
done
start_and_listen 0; rejoin 0; await "node 0 serves" has 0 node_ready -eq 1
rm -rf $C/users/ada/cache
for i in $(seq 12); do [ "$(ada cat /small$i)" = "text $i" ] || bug "/small$i does not return with a voter"; done
