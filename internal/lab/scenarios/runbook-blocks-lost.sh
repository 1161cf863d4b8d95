#!/usr/bin/env bash
# Follows ForkguardBlocksLost. Three disks of seven go for good, and take present files and files of a snapshot with them.
# The metrics and `cluster status` must say so, the commands must name exactly those files, and the nodes can be
# removed only by accepting that loss.
. "$(dirname "$0")/runbook.bash"
found 0 1 2 3 4 5 6; start 0 1 2 3 4 5 6; ready 0 1 2 3 4 5 6
mkdir $T/files $T/old
for i in $(seq 400); do head -c 70K /dev/urandom >$T/files/$i; head -c 70K /dev/urandom >$T/old/$i; done
for i in $(seq 6); do head -c 20M /dev/urandom >$T/files/large$i; done
for i in $(seq 100); do head -c 1500K /dev/urandom >$T/files/indexed$i; done # whose index blocks may outlive their disks in a cache
ada put -r $T/old /old && ada snapshot add before && ada rm -r /old && ada put -r $T/files /files || exit 2
ada cluster lost || bug "blocks are said to be lost while all is well"
await "all blocks are counted" status_says 'blocks: 0 short of copies, 0 lost'

crash 4 5 6
await "cluster status tells of the loss" status_says 'blocks: [0-9]* short of copies, [1-9][0-9]* lost, unless nodes \[4 5 6\]'
some_node() { for n in 0 1 2 3; do has $n "$@" && return; done; false; }
await "the metrics tell of the loss" some_node node_blocks_lost -gt 0
ada cluster lost >$T/named && bug "cluster lost exits 0"
ada cluster lost --at before >$T/named-old

for n in 4 5 6; do ada node drain $n || exit 2; done
ada node remove 6 2>$T/refusal && bug "a node that may have the only copies was removed"
grep -qxF "lost: $(head -1 $T/named)" $T/refusal || bug "the refusal names no file: $(cat $T/refusal)"
lost=$(grep -o 'accept-lost [0-9]*' $T/refusal | cut -d' ' -f2)
ada node remove --accept-lost $((lost - 1)) 6 2>/dev/null && bug "more was lost than was accepted"
for n in 4 5 6; do ada node remove --accept-lost $lost $n || bug "node $n cannot be removed"; done
await "the rest has its copies" status_says "blocks: 0 short of copies, $lost lost ("

bad() { ada check "$@" 2>/dev/null | sed -n 's/^bad: \([^:]*\):.*/\1/p' | sort; }
bad | diff - <(sort $T/named) || bug "check finds other files bad"
[ -s $T/named-old ] && bad --at before | diff - <(sort $T/named-old) || bug "check finds other files of the snapshot bad"
echo "ok: $lost blocks, $(wc -l <$T/named) files, and $(wc -l <$T/named-old) in the snapshot"
