#!/usr/bin/env bash
# Two of three nodes are taken for lost, and come back after a rebuild. They are a quorum of the old cluster, and must
# stop serving it, also once the new one is out of reach. So must an old disk that is put back under a rebuilt node.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
make_dirs first 1; catch_up 0 1 2
crash_together 0 1 2; cp -a $T/n0/data $T/old
start_and_listen 0; must_rebuild 0 0
make_dirs later 1

start 1 2; is_left_behind 1; is_left_behind 2
make_dirs beside 1
stop 0 1 2; mv $T/n0/data $T/new; mv $T/old $T/n0/data
start_and_listen 0 1 2; sleep 5
for n in 0 1 2; do is_left_behind $n; done

stop 0; rm -r $T/n0/data; mv $T/new $T/n0/data; start 0
rejoin 1; stop 2; empty 2; rm $T/n2/membership; start 2
ready 0 1 2
await "all vote" has 0 node_voters -eq 3
crash 0; has_dirs first1 later1 beside1
