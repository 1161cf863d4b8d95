#!/usr/bin/env bash
# Three nodes in three zones can lose any zone. The administrator admits two more, in zones a and b, and so far has started the first.
# The leader makes that one a fourth voter, so zone a has two of four votes for as long as the other is not running. Zone a is
# then lost, and the cluster stops, even once the other new node runs. Promise B12, and the manual's table of zones: "at most two in
# a zone; one, if that would not make five voters".
# Cause: newZoneLayout (internal/server/raftlog/zones.go) allows two votes in a zone by the nodes that the policy lists, not by those that can
# vote, and crowding() takes exactly half of the votes for harmless. CONTROL=1 admits the second node only when it is started.
. "$(dirname "$0")/nodes.bash"
zones=(a b c a b)
init() { local n; for n; do "$FG" node init $T/n$n --addr 127.0.0.1:$((7400 + n)) --zone ${zones[n]} >$T/name$n || exit 2; done; }
found 0 1 2; start 0 1 2; ready 0 1 2; save first
await "any zone can be lost" status_says "any one can be lost"
add 3; [ -n "$CONTROL" ] || add 4
start 3; ready 3; sleep 5; save second
kill -9 ${PID[0]} ${PID[3]}; wait ${PID[0]} ${PID[3]} 2>/dev/null
[ -z "$CONTROL" ] || add 4
start 4
as ada --timeout 70s mkdir /after || shows "one zone of three is lost, three nodes of five are up, and nothing can be saved"
fine "the cluster goes on without zone a"
