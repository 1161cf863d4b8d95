#!/bin/bash
# Node 5 has a vote, and later terms, in a history that a restore gives up. Then four voters are lost,
# and node 0 loses its ledger. It must not take node 5's, even if node 5 is made to lead.
. "$(dirname "$0")/rebuild.bash"

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs first 1
catch_up 0 1 2 3 4
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
crash 4
await "node 5 gets a vote" grep -q 'voters="\[.* 5\]"' $T/log5
start 4
for _ in 1 2 3; do crash_together 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5; done
make_dirs abandoned 30
catch_up 5 0 1 2 3 4
crash_together 0 1 2 3 4 5

for n in 0 1 2 3 4; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2 3 4; ready 0 1 2 3 4
ada resume $(ada resume 2>/dev/null) >/dev/null 2>&1 || exit 2
make_dirs kept 1
catch_up 0 1 2 3 4
crash_together 0 1 2 3 4

rm -rf $T/n0/data/ledger; cp $T/n5/membership $T/unaware
start_and_listen 0 5
await "node 0 says that node 5 is a stranger" grep -q "node 5 is in another cluster" $T/log0
await "node 5 is told that it was left behind" grep -q "left behind" $T/log5
await "node 5 runs again" has 5 node_epochs -gt 1
refuses "choose with --from" 0 0 5
# Node 5 is made to forget that, so that its new cluster does not replace node 0's.
stop 0 5; cp $T/unaware $T/n5/membership; start_and_listen 5; must_rebuild 5 5
await "node 5 leads" has 5 node_leader -eq 1
start_and_listen 0; sleep 15
has 0 node_epochs -le 1 || bug "node 0 has taken the history that was given up"
