#!/bin/bash
# Two zones, and b is down. A node of a third zone is added, but has not started. No save may be confirmed by zone a alone.
# CONTROL=1: no node is added.
. "$(dirname "$0")/zones.bash"
two_zones a a b; enrol bob; save first; crash 2
[ -n "$CONTROL" ] || { "$FG" node init $T/n4 --addr 127.0.0.1:7404 --zone c >/dev/null; add 4; sleep 15; }
! as bob --timeout 5s mkdir /precious || bug "a save is confirmed while only zone a runs"
