#!/usr/bin/env bash
# Four of five voters are taken for lost, and come back while one of the two nodes that were rebuilt is down. The other
# knows that the new cluster has confirmed saves, so the four must not serve the old one.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs first 1; catch_up 0 1 2 3 4
crash_together 0 1 2 3 4 5
start_and_listen 0 5; must_rebuild 0 0 5
make_dirs later 1; await "node 0 serves" has 0 node_ready -eq 1
crash 5; await "node 0 misses its leader" has 0 node_ready -eq 0

start 1 2 3 4; give_way 1 2 3 4
start 5; has_dirs first1 later1
