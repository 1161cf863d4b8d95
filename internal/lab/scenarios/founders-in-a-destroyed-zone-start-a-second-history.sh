#!/usr/bin/env bash
# A cluster is founded on three nodes, and grows to three zones, with the founders in "east". East is destroyed, and started on empty
# disks with its old keys and no "membership". It must not begin a second history, and no device may raise an alarm (P10).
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
