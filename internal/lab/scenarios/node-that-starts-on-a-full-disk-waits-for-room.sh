#!/usr/bin/env bash
# A ledger writes the tail of its log into tables as it opens. A node that has no room for that must say so,
# end when it is told to, and go on by itself once there is room.
. "$(dirname "$0")/runbook.bash"
found 0
mkdir -p $T/n0/data; mount -t tmpfs -o size=600m tmpfs $T/n0/data || exit 2; MOUNTS="$MOUNTS $T/n0/data"
start 0; ready 0; save before; stop 0
fallocate -l $(df -B1 --output=avail $T/n0/data | tail -1) $T/n0/data/other || exit 2
says_why() { kill -0 ${PID[0]} || bug "the node has ended"; status_says 'no room for the history'; }
start 0; await "the node says that it has no room" says_why
kill ${PID[0]}; await "the node ends, and says why" grep -q '^forkguard: .*no space left on device' $T/log0
wait ${PID[0]}
start 0; await "the node says that it has no room" says_why
rm $T/n0/data/other; ready 0
save after; all_is_there
