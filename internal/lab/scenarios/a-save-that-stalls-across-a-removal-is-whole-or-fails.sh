#!/usr/bin/env bash
# A put has uploaded its blocks, and stalls before its update. No count knows of those blocks, so three nodes of seven that
# hold some of them alone can be removed. The put may then fail, but must not confirm a file that cannot be read.
# With UP=1 the nodes are up while they are removed, and the put must succeed.
. "$(dirname "$0")/runbook.bash"
found 0 1 2 3 4 5 6; start 0 1 2 3 4 5 6; ready 0 1 2 3 4 5 6
enrol bob
head -c 300M /dev/urandom >$T/file; mkfifo $T/pipe
as bob --timeout 120s put - /file <$T/pipe 2>$T/err & put=$!; PIDS="$PIDS $put"
exec 9>$T/pipe; cat $T/file >&9
copies() { local n sum=0; for n; do sum=$((sum + $(metric $n node_blocks))); done; echo $sum; }
uploaded() { [ $(copies 0 1 2 3 4 5 6) -ge 750 ]; }
await "the blocks are uploaded" uploaded

[ -n "$UP" ] || { crash 4 5 6; for n in 4 5 6; do ada node drain $n || exit 2; done; }
for n in 4 5 6; do ada node remove $n || bug "node $n cannot be removed"; done
exec 9>&-
if wait $put; then
  ada cat /file | cmp - $T/file || bug "a file was confirmed that cannot be read"
else
  cat $T/err
  [ -z "$UP" ] || bug "the nodes were up, and the save has failed"
  ada stat /file && bug "the save has failed, and the file is there"
  as bob --timeout 120s put $T/file /file && ada cat /file | cmp - $T/file || bug "it cannot be saved again"
fi
ada cluster lost || bug "blocks are said to be lost"
