#!/bin/bash
# A cluster is founded on three nodes, and grows to three zones, with the founders in "east". East's whole folders go back to before
# the growth, "membership" too, and start while the other zones work. They must catch up, and never serve their old history (P10).
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first
stop 0 1 2; for n in 0 1 2; do cp -a $T/n$n $T/old$n; done; start 0 1 2; ready 0 1 2
for n in 3 4 5 6; do add $n; start $n; done; ready 3 4 5 6
ada node zone east=0,1,2 west=3,4 north=5,6 2>/dev/null || bug "no zones"
await "any zone can be lost" status_says "any one can be lost"
stop 0 1 2; save second
for n in 0 1 2; do rm -rf $T/n$n; mv $T/old$n $T/n$n; done
start 0 1 2; ready 0 1 2
for n in 0 1 2; do grep -aq 127.0.0.1:7406 $T/n$n/membership || shows "node $n is ready on its old history"; done
all_is_there
fine "east has caught up"
