#!/usr/bin/env bash
# One node. The administrator moves it with "node add KEY@NEW-ADDRESS", and mistypes the address. The command exits with 0 and
# no warning. The node still runs where it was, but each device reaches it just once more, learns the policy, and from then on calls
# only the wrong address. So does the administrator's, which therefore cannot take the mistake back. Promise B10.
# (The only way out is "settings moved", which the manual gives for restores, and which no message names.)
# Cause: Root.AddNode (client/nodes.go) checks nothing, and a device keeps no former address (internal/device/session.go, dial.go).
# CONTROL=1 gives the address that the node has.
# Open bug: expected to fail.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; save first
new=$(cat $T/name0); [ -n "$CONTROL" ] || new=${new/:7400/:7440}
as ada --timeout 20s node add $new >/dev/null 2>$T/said || { cat $T/said; ada ls / >/dev/null && fine "the move is refused"; }
is_ready 0 || bug "the node has stopped"
as ada --timeout 40s node add $(cat $T/name0) >/dev/null 2>$T/said && ada mkdir /after && fine "the mistake can be taken back"
cat $T/said
grep -q 'settings moved' $T/said && fine "the message names the way out"
shows "the node runs and is ready, but its administrator can no longer reach it, even to take the move back"
