#!/usr/bin/env bash
# Three nodes. Node 2 is stopped with SIGTERM; meanwhile the leader is moved to a new port as the manual says. Then node 2 is started
# again. All three are up on their own disks, the network is sound, and nothing can be read or saved, for good: the moved
# node and node 2 each say that the other "does not answer". Promises B2 ("until all three are up"), B4 and B10.
# Cause: node 2 asks and answers the other only at the address in its old policy, and no peer's report can give it the new one
# (answerRecoveryRequest in internal/server/raftlog/rejoin.go, learnMembers in members.go). So neither ends its survey.
# (A follower that is moved gets by on its farewell to the leader.) CONTROL=1 restarts the leader where it was.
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
