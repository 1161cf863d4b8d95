#!/usr/bin/env bash
# While files are saved and expire, one node after another is killed, emptied, paused or removed. No block is lost by that,
# so no count may say so. Then three disks are emptied at once: the count must name what `check` finds, though all nodes answer.
. "$(dirname "$0")/runbook.bash"
found 0 1 2 3 4 5 6 7; start 0 1 2 3 4 5 6 7; ready 0 1 2 3 4 5 6 7
enrol bob
as bob cluster lost 2>$T/err && bug "somebody who is no administrator has had the blocks counted"
grep -q administrator $T/err || bug "$(cat $T/err)"
ada retention 2s 2>/dev/null || exit 2
mkdir $T/files
for i in $(seq 400); do head -c 70K /dev/urandom >$T/files/$i; done
for i in $(seq 30); do head -c 1500K /dev/urandom >$T/files/indexed$i; done
ada put -r $T/files /files || exit 2
touch $T/going
while [ -e $T/going ]; do head -c 2500K /dev/urandom | as bob --timeout 120s put - /busy; sleep .1; done & saver=$!
while [ -e $T/going ]; do ada cluster lost >>$T/counts 2>&1; done & counter=$!
PIDS="$PIDS $saver $counter"
whole() { ada cluster lost 2>&1 | grep -q ' 0 short'; }
for n in 0 1 2; do crash $n; start $n; ready $n; done
for n in 3 0; do crash $n; empty $n; start $n; ready $n; await "node $n has its blocks again" whole; done
kill -STOP ${PID[1]}; ada cluster lost; kill -CONT ${PID[1]}
ada node remove 7 || bug "a node cannot be removed while files are saved"
rm $T/going; wait $saver $counter
sort $T/counts | uniq -c
grep -v ' 0 lost$' $T/counts && bug "a count has failed, or told of a loss"

await "all blocks have their copies" whole
ada retention forever
crash 4 5 6; for n in 4 5 6; do empty $n; done; start 4 5 6
await "cluster status tells of the loss" status_says 'blocks: [0-9]* short of copies, [1-9][0-9]* lost ('
ada cluster lost /files >$T/named && bug "cluster lost exits 0"
ada node remove 6 2>$T/refusal && bug "a node was removed while blocks are lost"
grep -q '^  it goes on draining' $T/refusal || bug "the advice has no line of its own: $(cat $T/refusal)"
ada check /files 2>/dev/null | sed -n 's/^bad: \([^:]*\):.*/\1/p' | sort | diff - <(sort $T/named) || bug "check finds other files bad"
