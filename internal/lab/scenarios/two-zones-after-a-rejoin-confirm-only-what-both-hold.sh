#!/bin/bash
# Two zones. Zone a is rebuilt while zone b is away, and b's node then rejoins. From then on saves must wait for both again,
# whichever node they go through. CONTROL=1: no rebuild. REST: seconds between the rejoin and the loss of zone b.
. "$(dirname "$0")/zones.bash"
users=$(echo u{1..6})
two_zones a a b; for u in $users; do enrol $u; done; save first
if [ -z "$CONTROL" ]; then
  crash_together 0 1 2; start_and_listen 0 1; must_rebuild 0 0 1; await "it serves" ada ls /
  start 2; await "node 2 is told" grep -q "left behind" $T/log2; rejoin 2
fi
ready 0 1 2; save second; catch_up 2 0 1; sleep ${REST:-3}
crash 2
for u in $users; do as $u --timeout 5s mkdir /$u 2>/dev/null && echo $u >>$T/confirmed & saves="$saves $!"; done; wait $saves
[ ! -e $T/confirmed ] || bug "$(wc -l <$T/confirmed) saves are confirmed while only zone a runs"
