#!/usr/bin/env bash
# Three nodes in three zones. The administrator admits two more, in zones a and b, and so far has started the first.
# The cluster must still go on without zone a. CONTROL=1 admits the second node only when it is started.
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
