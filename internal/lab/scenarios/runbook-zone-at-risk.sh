#!/usr/bin/env bash
# Follows ForkguardZoneAtRisk. A cluster gets zones while it serves. Then a zone is destroyed:
# nothing is lost, saves go on, and the zone comes back on empty disks. Another is lost with its keys, and replaced.
. "$(dirname "$0")/runbook.bash"
found 0 1 2 3 4 5 6; start 0 1 2 3 4 5 6; ready 0 1 2 3 4 5 6
for i in $(seq 20); do save before$i; done
status_says '^zones:' && bug "a cluster without zones is said to have some"

# The first zone has three of the five votes, and all the copies of some blocks.
ada node zone a=0,1,2 b=3,4 c=5,6 || bug "the zones cannot be set"
all_is_there
await "any zone can be lost" status_says '^zones: any one can be lost'
leader_has() { local n; for n in 0 1 2 3 4 5 6; do has $n node_leader -eq 1 && has $n "$@" && return; done; false; }
await "the metrics say so" leader_has node_zone_loss_safe -eq 1

crash 0 1 2; for n in 0 1 2; do empty $n; done
for i in $(seq 5); do save during$i; done
all_is_there
ada cluster lost 2>$T/count || bug "$(cat $T/count)"
grep -q '^zones: not safe' $T/count || bug "$(cat $T/count)"
await "cluster status says that no further zone can be lost" status_says '^zones: not safe from the loss of one: without zone'
await "the metrics say so" leader_has node_zone_loss_unsafe -eq 1

start 0 1 2; ready 0 1 2
await "any zone can be lost again" eval "ada cluster lost 2>&1 | grep -q '^zones: any one can be lost'"

crash 5 6; rm -rf $T/n5 $T/n6
save after
"$FG" node init $T/n7 --addr 127.0.0.1:7407 --zone d >/dev/null || exit 2
add 7; start 7
for n in 5 6; do ada node drain $n || bug "node $n cannot be drained"; done
for n in 5 6; do ada node remove $n || bug "node $n cannot be removed"; done
await "any zone can be lost, with the new one" eval "ada cluster lost 2>&1 | grep -q '^zones: any one can be lost'"
crash 3 4
save last; all_is_there
