#!/bin/bash
# Three nodes in two zones. While the smaller zone is down, no save may be confirmed, since it would be lost with the other.
# Open bug: expected to fail.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
ada node zone a=0,1 b=2 2>/dev/null || bug "the zones cannot be set"
crash 2
! as ada --timeout 30s mkdir /precious || shows "a save is confirmed while only zone a runs"
fine "zone a confirms nothing by itself"
