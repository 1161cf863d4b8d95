#!/bin/bash
# Two nodes are moved in turn as the manual says, while colleagues work. Each command must succeed. CONTROL=1 has three nodes.
. "$(dirname "$0")/nodes.bash"
nodes="0 1"; [ -z "$CONTROL" ] || nodes="0 1 2"
found $nodes; start $nodes; ready $nodes; save first
for user in bob carol dave; do enrol $user; done
for user in bob carol dave; do while [ -d $T ]; do echo work | as $user put - /$user; done >/dev/null 2>&1 & PIDS="$PIDS $!"; done
for round in $(seq 20); do
  n=$((round % 2)); save file$round
  sed -i -E "s/:74[0-9]{2}/:$((7410 + round))/" $T/name$n $T/n$n/node.toml
  as ada --timeout 10s node add $(cat $T/name$n) >$T/out 2>&1; code=$?
  stop $n; start $n; ready $nodes
  [ $code = 0 ] || shows "move $round has applied, but 'node add' exited with $code: $(head -1 $T/out)"
done
all_is_there; fine "the nodes have moved"
