#!/bin/bash
# Five voters in two zones go on saving without any two. If those are all of one zone, that takes dropping the zones.
. "$(dirname "$0")/zones.bash"
two_zones a a a b b
await "all five vote" has 1 node_voters -eq 5
crash_together 0 4
save first
start 0 4; ready 0 4
await "all five vote again" has 1 node_voters -eq 5
crash_together 3 4
ada node zone =0,1,2,3,4 || bug "the zones cannot be dropped"
save second; all_is_there
