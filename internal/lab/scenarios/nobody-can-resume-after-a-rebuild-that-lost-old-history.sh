#!/usr/bin/env bash
# Five of six nodes are destroyed, and the cluster is rebuilt from the sixth, which lacks the last save and some blocks of cold history.
# The administrator has an alarm, and must be able to resume before she has removed the lost nodes. CONTROL=1: the history is still warm.
. "$(dirname "$0")/runbook.bash"
all="0 1 2 3 4 5" warm=1s
[ -z "$CONTROL" ] || warm=1h
found $all; for n in $all; do run $n --warm-history $warm; done; ready $all; enrol bob; enrol carol
mkdir $T/many; for i in $(seq 900); do : >$T/many/$(printf %0220d $i); done
for round in 1 2 3; do as bob put -r $T/many /many$round || exit 2; done
epochs=$(metric 5 node_epochs)
is_cold() { for u in ada bob carol; do as $u ls / >/dev/null; done; [ -n "$CONTROL" ] || has 5 node_pruned_epochs -gt $((epochs / 2)); }
await "the history becomes cold" is_cold
catch_up 5 0; stop 5
echo late | ada put - /late && as bob ls / >/dev/null || exit 2
crash 0 1 2 3 4
start 5
rebuild() { "$FG" node rebuild $T/n5 5 --yes >/dev/null 2>&1; }
await "the rebuild succeeds" rebuild
is_alarmed() { as ada --timeout 5s ls / >/dev/null 2>&1; [ $? = 4 ]; }
await "the administrator has an alarm" is_alarmed
ada node remove --force 0 2>&1 | head -n 1
head=$(as ada --timeout ${WAIT:-40s} resume) && ada resume --accept-unaudited $head && as bob recover && exit 0
echo "she can neither resume nor remove the lost nodes"; exit 1
