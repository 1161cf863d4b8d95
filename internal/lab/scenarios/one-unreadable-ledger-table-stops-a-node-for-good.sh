#!/usr/bin/env bash
# One table of one node's ledger gives EIO, as with a bad sector, or any flipped bit under ZFS or Btrfs. The node exits at
# every start and never mends the ledger, though two healthy nodes have all of it. Breaks B58. Needs strace.
# Cause: isSystemError (internal/server/ledger/snapshot.go) takes every errno for passing trouble, however long it lasts.
# CONTROL=1: the same table has wrong bytes instead, which the node mends by itself.
# Open bug: expected to fail.
. "$(dirname "$0")/runbook.bash"
command -v strace >/dev/null || exit 2
found 0 1 2; start 0 1 2; ready 0 1 2
save f; stop 2; start 2; ready 2; stop 2
bad=$(ls -S $T/n2/data/ledger/*.sst | head -1); only=
if [ -n "$CONTROL" ]; then head -c $(stat -c %s $bad) /dev/urandom >$T/noise; cp $T/noise $bad; fi
# The fault must stay with this file, wherever the node moves it, and hit no later file of that name.
mv $bad $T/bad-sector && ln -s $T/bad-sector $bad || exit 2
[ -n "$CONTROL" ] || only="-e inject=pread64:error=EIO"
exits=0
for ((end = SECONDS + 100; SECONDS < end; exits++)); do
  strace -D -f -o $T/trace -P $T/bad-sector -e trace=pread64 $only "$FG" node run $T/n2 --monitor 127.0.0.1:7502 2>>$T/log2 &
  node=$!; PIDS="$PIDS $node"
  while kill -0 $node 2>/dev/null && ((SECONDS < end)); do
    is_ready 2 && { echo "the node is ready again"; exit 0; }; sleep .3
  done
  sleep 2 # as its unit does
done
grep -q 'input/output error' $T/log2 || exit 2
echo "BUG: the node has exited at $exits starts in a row, and mends nothing: $(tail -n 1 $T/log2 | cut -c1-100)"; exit 1
