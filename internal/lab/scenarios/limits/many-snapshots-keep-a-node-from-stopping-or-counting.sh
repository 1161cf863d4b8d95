#!/usr/bin/env bash
# There can be 4,096 snapshots, `cluster lost` counts, and nodes can be restarted in turn.
# After each start, a node reads every epoch between each cold snapshot and the checkpoint before it, to learn whether it has a copy
# (internal/server/ledger/archive/snapshotcopy.go:24, from prune/prune.go:61). That never looks at its context, and holds the lock that a count
# needs, and a count that waits shows no progress (internal/device/inquiry/count.go:33). So with 4,000 snapshots of a busy cluster,
# `cluster lost` says "no answer" and SIGTERM is not obeyed, for up to a minute. CONTROL=1 keeps only 40 of them.
# Runs only by name: it saves a very large tree, which takes several cores for minutes.
. "$(dirname "$0")/lib.bash"
export FORKGUARD_DEV_WARM_HISTORY=2s # warm_history of node.toml
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
every=1; [ -z "$CONTROL" ] || every=100
program snapshots
timeout 220 $T/snapshots $C/users 4000 $every || broken "the snapshots cannot be made"
stay bob carol; sleep 8
restart() { p=$(cat $C/nodes/0/pid); ours $p && kill -9 $p; sleep .5; "$FG" dev up $C >/dev/null 2>&1 || broken "no restart"; sleep 1; }
restart
as alice ls / >/dev/null || broken "no read"
wrong=
as alice --timeout 10s cluster lost; code=$?
[ $code = 0 ] || wrong="cluster lost --timeout 10s exits with $code though the node answers;"
restart
p=$(cat $C/nodes/0/pid); began=$SECONDS; ours $p && kill $p
within 60 eval '! ours $p'
[ $((SECONDS - began)) -le 10 ] || wrong="$wrong the node took $((SECONDS - began)) s to stop"
[ -z "$wrong" ] || shows "$wrong"
fine "it counted, and stopped in $((SECONDS - began)) s"
