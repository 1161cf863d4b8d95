#!/usr/bin/env bash
# Four of five nodes are taken for lost. The other is rebuilt, and they are taken out.
# Then the four come back. They are a quorum of the old cluster, and must never serve it.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4
make_dirs first 1; catch_up 0 1 2 3 4
crash_together 0 1 2 3 4
start_and_listen 0; must_rebuild 0 0
for n in 1 2 3 4; do ada node remove --force $n || bug "node $n cannot be removed"; done
make_dirs later 1

start 1 2 3 4; give_way 1 2 3 4
has_dirs first1 later1
