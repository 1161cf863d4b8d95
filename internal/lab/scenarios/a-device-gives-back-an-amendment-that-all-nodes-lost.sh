#!/usr/bin/env bash
# An amendment rots on the only node, in the policy and in its epoch, and there is no backup. A device's copy must mend that.
. "$(dirname "$0")/runbook.bash"
name=zq7wx3kv9
found 0; start 0; ready 0; enrol $name; save first
stop 0; start 0; ready 0; all_is_there; stop 0 # a start moves all records into tables
tables=$(grep -l $name $T/n0/data/ledger/*.sst) && LC_ALL=C sed -i "s/$name/${name^^}/g" $tables || exit 2
start 0; await "the node says what it lacks" grep -q '^forkguard: .*damaged' $T/log0; wait ${PID[0]}
cp $C/users/ada/state/amendments $T/n0/data/ || exit 2
serves() { kill -0 ${PID[0]} || bug "the node has ended"; has 0 node_ready -eq 1; }
start 0; await "the node serves" serves
save second; all_is_there
