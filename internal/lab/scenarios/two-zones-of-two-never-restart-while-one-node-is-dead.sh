#!/usr/bin/env bash
# Four nodes in two zones. One has been dead for a while, and saves have gone on. The other three are stopped
# in good order, as for an upgrade, and started again. They must serve.
. "$(dirname "$0")/zones.bash"
two_zones a a b b
await "all four vote" has 0 node_voters -eq 4
crash 3; save first
await "the dead node loses its vote" has 0 node_voters -eq 3
save second; stop 0 1 2; start 0 1 2
await "three of four nodes serve on their own disks" has 0 node_ready -eq 1
save third; all_is_there
