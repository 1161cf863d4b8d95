#!/usr/bin/env bash
# A cluster is founded on three nodes, grows to seven, and is given three zones, with the founders in "east", which keeps two of five
# votes. East's data/ folders go back to a copy from before the growth; their "membership" files are current, and list the later voters.
# They start while the other zones do not answer, elect a leader among themselves, pass /readyz and serve the old history, and the next
# device raises an alarm. Promises B8 (not ready until it has caught up) and B7 (only old disks on ALL voters raise alarms).
# Cause: silentLastVoters (internal/server/raftlog/rejoin.go) compares the disk with the membership file only for a sole voter.
# CONTROL=1 leaves their data as it is: they then wait for the others.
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
