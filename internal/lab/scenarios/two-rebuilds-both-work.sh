#!/usr/bin/env bash
# Each of two nodes is rebuilt alone while the other is away, as on the two sides of a partition. Nothing can tell
# which is right, so both must say so once they meet. The way on that they name must lead to one cluster.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
make_dirs first 1; catch_up 1 0 2; catch_up 0 1 2
crash_together 0 1 2
start_and_listen 1; must_rebuild 1 1; await "node 1 serves" has 1 node_ready -eq 1; stop 1
start_and_listen 0; must_rebuild 0 0; make_dirs later 1

start 1
for n in 0 1; do await "node $n logs that there are two clusters" grep -q "another cluster that" $T/log$n; done
await "cluster status says so" status_says "another cluster that"
stop 1; "$FG" node rejoin $T/n1 || bug "node 1 cannot rejoin"
start 1 2; is_left_behind 2; rejoin 2
ready 0 1 2; has_dirs first1 later1
