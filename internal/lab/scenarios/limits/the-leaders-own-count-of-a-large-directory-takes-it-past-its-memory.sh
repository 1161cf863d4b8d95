#!/usr/bin/env bash
# A node keeps within its memory, and spec/sharing.md says that it "walks a large directory one range at a time".
# The leader counts all blocks by itself, five seconds after it is elected and then hourly. Once some history is cold, that walk keeps all of
# each directory's trie in memory (internal/server/ledger/contents/contents.go:195). A round of garbage collection does the same for
# each snapshot. So with one large directory, and nobody at work, a small leader passes its limit, and so would each node that follows it.
# CONTROL=1 has the same files in subdirectories of 500.
# Runs only by name: it saves a very large tree, which takes several cores for minutes.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
budget 256
export FORKGUARD_DEV_WARM_HISTORY=1s # warm_history of node.toml
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
stay bob carol
per=0; [ -z "$CONTROL" ] || per=500
fill alice /objects 700000 $per
fill alice /later 4000 0
after=$(as alice log /later/file-0 | awk '{ print $1; exit }')
is_cold() { [ "$(metric node_pruned_epochs)" -gt $after ]; }
within 90 is_cold || broken "the history stays warm"
"$FG" dev down $C >/dev/null 2>&1 && "$FG" dev up $C >/dev/null 2>&1 || broken "no restart"
echo "the start took $(peak) MiB"; forget_peak
is_over() { most=$(peak); [ $most -gt $((CAP * 5 / 4)) ] || as alice cluster status | grep -q counted.*ago; }
within 120 is_over
[ $most -le $((CAP * 5 / 4)) ] || shows "with nobody at work, a node with $CAP MiB has got to $most MiB"
fine "the node held $most of its $CAP MiB"
