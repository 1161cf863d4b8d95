#!/usr/bin/env bash
# docs/limits.md, "Overload": calls are refused when the cluster cannot keep up.
# Once answers take over half a second, for whatever reason, a device's window shrinks to a few calls (internal/device/pace/window.go:170
# and :242), even if its own calls add nothing to that time. A busy device then builds a backlog of its own making, and refuses it (:258).
# So any work that slows the answers for some seconds, as when a zone's blocks are copied or it catches up, turns into refusals.
# Here each sync of the disks takes 0.4 s more. The nodes are nearly idle, and answer 200 calls a second from 100 other users.
# CONTROL=1 leaves the syncs as fast as they are.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
command -v strace >/dev/null || broken "strace is missing"
mkdir $T/trace
awk 'BEGIN { for (i = 0; i < 2000; i++) printf "/d%d/f%d\t0\n", i % 40, i }' >$T/trace/tree.tsv
# For 50 s, user 0 makes 50 calls a second, and 100 others make 200 in all.
awk 'BEGIN { for (n = 0; n < 250 * 50; n++) { i = int(rand() * 2000)
  printf "%d\t%d\tstat\t/d%d/f%d\n", n * 4000, n % 5 ? 1 + int(rand() * 100) : 0, i % 40, i } }' >$T/trace/ops.tsv
GOMAXPROCS=2 up --nodes 3
replay $T/trace
await_start 101
sleep 5
if [ -z "$CONTROL" ]; then
  for p in $(pid_of 0 1 2); do
    strace -qq -f -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_exit=400000 -p $p & TRACERS="$TRACERS $!"; disown
  done
  PIDS="$PIDS $TRACERS"
fi
busy=$(($(percent_used 30 0 1 2) / 3))
signal TERM $TRACERS
await_replay 120
[ $FAILED = 0 ] && fine "none of $OPS calls failed"
were_refused || broken "calls failed otherwise: $(report '.problems[0]')"
shows "$FAILED of $OPS calls were refused as an overload, while each node used $busy% of one core"
