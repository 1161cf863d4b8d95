#!/bin/bash
# Four nodes in two zones. One is down for so long that it loses its vote. Saves must go on, and be in both zones:
# its neighbour alone must have them all, and the other zone must confirm nothing by itself.
. "$(dirname "$0")/zones.bash"
two_zones a a b b; enrol bob; enrol carol
await "all four vote" has 0 node_voters -eq 4
crash 3; save first
await "the dead node loses its vote" has 0 node_voters -eq 3
save second; catch_up 2 0 1 # or ada, who has read more than zone b has, would raise the alarm
as carol put $T/saved/second /last || bug "/last cannot be saved"
crash 2; cp $T/saved/{second,last}
! as bob --timeout 3s mkdir /precious || bug "a save is confirmed while only zone a runs"
crash_together 0 1; start_and_listen 2; must_rebuild 2 2
rm -rf $C/users/ada/cache
for file in first second last; do ada cat /$file | cmp - $T/saved/$file || bug "/$file is lost with zone a"; done
for n in 0 1 3; do ada node drain $n >/dev/null 2>&1 || bug "node $n cannot be drained"; done
save third
