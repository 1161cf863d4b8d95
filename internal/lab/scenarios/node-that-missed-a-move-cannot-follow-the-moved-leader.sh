#!/usr/bin/env bash
# Five nodes. Node 4 is stopped; meanwhile node 1 is moved to a new port as the manual says, and later comes to lead.
# Node 4 is started on its own disk, reaches three other nodes at their unchanged addresses, and yet never catches up: it
# says "it knows of no leader" for as long as node 1 leads. Promises B4 and B10.
# Cause: a node takes the log from the leader alone, at the address in its own old policy (follow, in
# internal/server/raftlog/feed.go). Peers send their list of members only if it is longer (answerRecoveryRequest, rejoin.go),
# and learnMembers (members.go) takes no new address. CONTROL=1 restarts node 1 where it was.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; save first
stop 4
[ -n "$CONTROL" ] || readdress 1 7411
ada node add $(cat $T/name1) >/dev/null 2>&1 || bug "node 1 cannot be moved"
stop 1; start 1; ready 1; save moved
for _ in $(seq 60); do
  l=$(leader); [ "$l" = 1 ] && break
  [ -z "$l" ] || { stop $l; start $l; ready $l; }
done
[ "$l" = 1 ] || bug "node 1 never led"
start 4
within 75 is_ready 4 || shows "75 s after its start node 4 is still not ready, beside a working cluster"
fine "node 4 has caught up"
