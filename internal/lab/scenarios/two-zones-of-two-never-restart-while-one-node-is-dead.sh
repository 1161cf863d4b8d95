#!/usr/bin/env bash
# Four nodes in two zones. One has been dead for a while, and saves have gone on. The other three are stopped
# in good order, as for an upgrade, and started again. They must serve. CONTROL=1 names no zones.
# Open bug: expected to fail.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3; start 0 1 2 3; ready 0 1 2 3
[ -n "$CONTROL" ] || ada node zone a=0,1 b=2,3 2>/dev/null || exit 2
crash 3; save first
sleep 14 # a voter is dead after ten seconds
save second; stop 0 1 2; start 0 1 2
within 20 is_ready 0 || shows "three of four nodes run on their own disks, and serve nothing"
all_is_there; fine "they serve"
