#!/usr/bin/env bash
# One node. The administrator moves it with "node add KEY@NEW-ADDRESS", and mistypes the address. The node still runs
# where it was, so the mistake must be one that can be taken back. CONTROL=1 gives the address that the node has.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; save first
new=$(cat $T/name0); [ -n "$CONTROL" ] || new=${new/:7400/:7440}
as ada --timeout 20s node add $new >/dev/null 2>$T/said || { cat $T/said; ada ls / >/dev/null && fine "the move is refused"; }
is_ready 0 || bug "the node has stopped"
as ada --timeout 40s node add $(cat $T/name0) >/dev/null 2>$T/said && ada mkdir /after && fine "the mistake can be taken back"
cat $T/said
grep -q 'settings moved' $T/said && fine "the message names the way out"
shows "the node runs and is ready, but its administrator can no longer reach it, even to take the move back"
