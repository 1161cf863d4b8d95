#!/usr/bin/env bash
# A node keeps within its memory; limits.md allows "about 20 bytes for each entry" for a read of a large old directory.
# Once the removal of a large directory is cold history, after five minutes by default, one `stat --at` of a file in it, as at the start
# of a `restore`, takes about 500 bytes for each entry. The node judges by the directory's later size, which is nothing, whether it is
# huge, and so reads all its entries from the undo log and builds its whole trie (internal/server/ledger/archive/olddirs.go:84 to 90, and 116).
# CONTROL=1 has the same files in subdirectories of 500.
# Runs only by name: it saves a very large tree, which takes several cores for minutes.
. "$(dirname "$0")/lib.bash"
budget 256
export FORKGUARD_DEV_WARM_HISTORY=1s # warm_history of node.toml
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
stay bob carol
per=0 last=/objects/file-599999; [ -z "$CONTROL" ] || per=500 last=/objects/dir-1199/file-599999
fill alice /objects 600000 $per
before=$(as alice log $last | awk '{ print $1; exit }')
sleep 8
as alice rm -r /objects || broken "no removal"
for i in 1 2 3 4; do sleep 3; fill alice /later-$i 4000 0; done
after=$(as alice log /later-1/file-0 | awk '{ print $1; exit }')
is_cold() {
  curl -s --noproxy '*' http://$(cat $C/nodes/0/pprof)/metrics |
    awk -v at=$after '$1 == "forkguard_node_pruned_epochs" && $2 > at { found = 1 } END { exit !found }'
}
within 120 is_cold || broken "the history stays warm"
"$FG" dev down $C >/dev/null 2>&1 && "$FG" dev up $C >/dev/null 2>&1 || broken "no restart" # or else the last states would still be in memory
forget_peak
as alice --timeout 100s stat --at $before $last >/dev/null || broken "no read"
most=$(peak)
[ $most -le $((CAP * 5 / 4)) ] || shows "for one stat of a removed file, a node with $CAP MiB held $most MiB"
fine "the node held $most of its $CAP MiB"
