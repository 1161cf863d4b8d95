#!/usr/bin/env bash
# A cluster is founded on three nodes, and grows to three zones, with the founders in "east". East's data/ folders go back to before
# the growth, and start while the other zones do not answer. East must wait for them, and not serve its old history (P10).
# CONTROL=1 leaves their data as it is.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first
stop 0 1 2; for n in 0 1 2; do cp -a $T/n$n/data $T/old$n; done; start 0 1 2; ready 0 1 2
for n in 3 4 5 6; do add $n; start $n; done; ready 3 4 5 6
ada node zone east=0,1,2 west=3,4 north=5,6 2>/dev/null || bug "no zones"
await "any zone can be lost" status_says "any one can be lost"
stop 0 1 2; save second
[ -n "$CONTROL" ] || for n in 0 1 2; do rm -rf $T/n$n/data; mv $T/old$n $T/n$n/data; done
for n in 3 4 5 6; do kill -STOP ${PID[$n]}; done
start 0 1 2
within 20 is_ready 0
as ada --timeout 20s ls / >/dev/null 2>$T/said; code=$?
for n in 3 4 5 6; do kill -CONT ${PID[$n]}; done
[ $code != 4 ] || { head -n 2 $T/said; sleep 5; shows "one zone of three, on old data, serves its old history, and the device has raised an alarm"; }
ready 0 1 2; all_is_there
fine "east has waited for the others"
