#!/usr/bin/env bash
# Two operators rebuild the same two nodes at once, each from another node and in another order, and run the command
# again if it fails. One cluster must come of it, with every save.
. "$(dirname "$0")/rebuild.bash"
finish() { has $1 node_ready -eq 1 || "$FG" node rebuild $T/n$1 $1 $2 --yes; }
found 0 1 2; start 0 1 2; ready 0 1 2
for round in 0 1 2 3; do
  make_dirs r$round- 2; crash_together 0 1 2; start_and_listen 0 1
  await "the first is finished" finish 0 1 & first=$!
  sleep 0.0$((round * 2)); await "the second is finished" finish 1 0
  wait $first || exit 1
  has_dirs $(for r in $(seq 0 $round); do echo r$r-1 r$r-2; done)
  "$FG" node rejoin $T/n2 || bug "node 2 cannot rejoin"
  start 2; ready 0 1 2; await "all three vote" has 2 node_voters -eq 3
done
