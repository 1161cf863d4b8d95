#!/usr/bin/env bash
# spec/cluster.md: a slow node keeps its work while most nodes are busy, or equally slow.
# internal/server/raftlog/delay.go:150 holds the leader's delay, which includes the work of leading, against that of followers, who do
# less. Its successor is then as slow, and a former leader's delay is remembered for only 30 s (:22). So the lead goes round.
# Here all nodes get the same time: half of what the leader would use. The load is steady. CONTROL=1 leaves them all of their time.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
GOMAXPROCS=2 up --nodes 5
replay --generate steady --users 60 --files 5000 --scale 0.015 --duration 140s --max-gb 0.05
await_start 60
first=$(leader 0 1 2 3 4) || broken "no leader"
sleep 5; share=$(($(percent_used 10 $first) * 50 / 100))
[ -n "$CONTROL" ] || { echo "each node is held to $share% of a core"; hold $share 0 1 2 3 4; }
handovers() { cat $C/nodes/*/log | grep -c "handing over to a faster node"; }
before=$(handovers); sleep 120; moves=$(($(handovers) - before))
await_replay 100
[ $moves -ge 2 ] || fine "the lead was handed over $moves times"
shows "in two minutes, equal nodes handed the lead to a 'faster' one $moves times; $FAILED calls failed"
