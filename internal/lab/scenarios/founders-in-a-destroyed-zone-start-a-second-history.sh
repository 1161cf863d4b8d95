#!/usr/bin/env bash
# A cluster is founded on three nodes in one place, grows to seven, and is given three zones, with the founders in "east".
# Status says "any one can be lost". East is destroyed, and the operator follows ForkguardZoneAtRisk: "Start its nodes on empty
# disks with their old keys, all at once if you like". The three elect a leader of their own, start a second history from the
# genesis, pass /readyz, and never give way, though the real cluster can reach them and keeps calling. Every device that happens
# on one of them raises a lasting alarm. Promises B12 ("its nodes can all return at once on empty disks"), B8 and B7.
# Cause: with "membership" gone, pollResult.wait (internal/server/raftlog/rejoin.go) takes this for the first start. The later
# nodes are strangers to them, and hearIntroduction (internal/server/node/introduce.go) listens only if the node is the sole voter.
# CONTROL=1 keeps their membership files.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first
for n in 3 4 5 6; do add $n; start $n; done; ready 3 4 5 6
ada node zone east=0,1,2 west=3,4 north=5,6 2>/dev/null || bug "no zones"
await "any zone can be lost" status_says "any one can be lost"
crash 0 1 2
for n in 0 1 2; do empty $n; [ -n "$CONTROL" ] || rm $T/n$n/membership; done
save second
start 0 1 2; sleep 20
for i in $(seq 40); do
  ada mkdir /d$i 2>$T/said; code=$?
  [ $code != 4 ] || { head -n 3 $T/said; shows "honest nodes serve a second history, and the administrator's device has raised an alarm"; }
  [ $code = 0 ] || bug "mkdir exits with $code"
done
fine "no alarm"
