#!/bin/bash
# found, node add and node zone refuse exactly two zones. Each names a way to three, which works.
. "$(dirname "$0")/runbook.bash"
refuses() { local words=$1; shift; ! "$@" >$T/out 2>&1 && grep -qF -- "$words" $T/out || bug "$* says: $(cat $T/out)"; }
init 0 1 2
refuses "put a node in a third" ada found --user ada -o $T/genesis $(cat $T/name0)/a $(cat $T/name1)/a $(cat $T/name2)/b
ada found --user ada -o $T/genesis $(cat $T/name0)/a || bug "the refused device cannot found"
start 0; ready 0; save first
refuses "end in the present zone" ada node add $(cat $T/name1)/b
for n in 1 2; do ada node add $(cat $T/name$n)/a 2>&1 | grep '^join' >>$T/n$n/node.toml || bug "node $n cannot be added"; done
start 1 2; ready 1 2
refuses "name three at once" ada node zone b=1,2
refuses "end in the present zone" ada node add $(cat $T/name1)/b
ada node zone b=1 c=2 || bug "there is no way to three zones"
await "a zone can be lost" status_says "zones: any one can be lost"
all_is_there
