#!/bin/bash
# Four nodes in two zones. One is down for so long that it could lose its vote. Saves must go on, and be in both zones:
# its neighbour alone must have them all, and the other zone must confirm nothing by itself.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2 3; start 0 1 2 3; ready 0 1 2 3
ada node zone a=0,1 b=2,3 2>/dev/null || exit 2
await "all four vote" has 0 node_voters -eq 4
crash 3; save first
sleep 12 # a voter is dead after ten seconds
save second; crash 2
! as ada --timeout 3s mkdir /precious || bug "a save is confirmed while only zone a runs"
crash_together 0 1; start_and_listen 2; must_rebuild 2 2
rm -rf $C/users/ada/cache
for file in first second; do ada cat /$file | cmp - $T/saved/$file || bug "/$file is lost with zone a"; done
for n in 0 1 3; do ada node drain $n >/dev/null 2>&1 || bug "node $n cannot be drained"; done
save third
