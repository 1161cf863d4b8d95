#!/usr/bin/env bash
# Three nodes. Node 2 is stopped; meanwhile the leader is moved to a new port as the manual says. Once node 2 is started again,
# the cluster must work. CONTROL=1 restarts the leader where it was.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first
stop 2; save second
m=$(leader); [ -n "$m" ] || bug "no leader"
[ -n "$CONTROL" ] || readdress $m 7411
as ada --timeout 20s node add $(cat $T/name$m) >/dev/null 2>$T/said; code=$?
echo "node add exits with $code"
if [ $code = 1 ]; then cat $T/said; fine "the move is refused"; fi
sleep 2; stop $m; start $m; sleep 2
start 2
as ada --timeout 75s mkdir /after || shows "all three nodes have been up for 75 s, and nothing can be saved"
fine "the cluster works"
