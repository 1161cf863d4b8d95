#!/bin/bash
# Each of two nodes is rebuilt alone, and an administrator on its side removes the other. Once both run, at most one may confirm saves.
# Open bug: expected to fail.
. "$(dirname "$0")/rebuild.bash"
bug() { echo "set-up failed: $*"; exit 2; }
found 0 1; start 0 1; ready 0 1; make_dirs first 1; catch_up 0 1; catch_up 1 0
stop_together 0 1
for n in 0 1; do
  cp -a $C/users/ada $C/users/ada$n
  start_and_listen $n; must_rebuild $n $n; await "node $n serves" has $n node_ready -eq 1
  as ada$n --timeout 120s node remove --force $((1 - n)) || bug "the other node cannot be removed"
  stop $n
done
start 0 1
for n in 0 1; do as ada$n --timeout 30s mkdir /side$n || exit 0; done
echo "BUG: both histories confirm saves"; exit 1
