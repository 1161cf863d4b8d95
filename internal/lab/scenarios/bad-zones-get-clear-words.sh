#!/usr/bin/env bash
# Zones that are misspelt, incomplete, too few or lopsided are refused or warned of.
. "$(dirname "$0")/runbook.bash"
says() { local words=$1; shift; "$@" >$T/out 2>&1; local code=$?; grep -qF -- "$words" $T/out || bug "$* says: $(cat $T/out)"; return $code; }
refuses() { says "$@" && bug "this succeeds: $*"; }
refuses "is not a zone's name" "$FG" node init $T/n0 --addr 127.0.0.1:7400 --zone "East 1"
zones=(a a a b c)
for n in 0 1 2 3 4; do "$FG" node init $T/n$n --addr 127.0.0.1:$((7400 + n)) --zone ${zones[$n]} >/dev/null || exit 2; done
refuses 'does not say zone = "b"' "$FG" node init $T/n0 --addr 127.0.0.1:7400 --zone b
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4
grep -q '/c$' $T/name4 || bug "a node's name lacks its zone"
says "each node of b stores 3.0 times as much" ada cluster status
says "zones: any one can be lost" ada cluster lost

init 5
refuses "nodes [5] would have none" ada node add $(cat $T/name5)
refuses "nodes [0] would have none" ada node zone =0
refuses "there is no node 9" ada node zone a=9
refuses "named twice" ada node zone a=0 b=0
refuses "ZONE=ID" ada node zone a 0
says "the nodes are in 2 zones, and it takes 3" ada node drain 4 || bug "a zone's only node cannot be drained"
says "that takes 3 zones" ada cluster lost
ada node undrain 4 || bug "that node cannot be put back"
refuses "name three at once" ada node zone b=4
ada node zone d=4 || bug "a zone cannot be renamed"
await "a node tells that its settings have another zone" status_says "node 4: its settings put it in zone c.*node zone c=4"
ada node zone =0,1,2,3,4 || bug "the zones cannot be taken away"
save file; all_is_there
