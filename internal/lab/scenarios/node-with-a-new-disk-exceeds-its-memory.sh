#!/usr/bin/env bash
# Nodes with 256 MiB hold a directory of a few hundred thousand entries. One gets an empty disk, and must
# stay within its budget while it catches up.
# The budget is told, not enforced, as in node-ignores-its-memory-cap.sh. CONTROL=1: the node is only killed.
# Runs alone: it loads the whole machine.
[ -n "$UNSHARED" ] || UNSHARED=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
go build -o $T/swarm "$(dirname "$0")/programs/swarm/main.go" || exit 2
mount -t tmpfs none /sys/fs/cgroup && echo $((256 << 20)) >/sys/fs/cgroup/memory.max || exit 2
export GOMAXPROCS=2
"$FG" dev up $C --users alice,u0,u1,u2,u3 >/dev/null 2>&1 && as alice mkdir /hot || exit 2
$T/swarm -dir $C -clients 4 -time 80s -size 30 -batch 200 -names 1000 -links | grep MB | tail -1
"$FG" dev fault $C $([ -n "$CONTROL" ] && echo kill || echo wipe) 1 || exit 2
"$FG" dev up $C --only 1 >/dev/null 2>&1 || exit 2
most=0 end=$((SECONDS + 45))
while [ $SECONDS -lt $end ]; do
  now=$(awk '/RssAnon/ { print int($2 / 1024) }' /proc/$(cat $C/nodes/1/pid)/status) || exit 2
  [ $now -le $most ] || most=$now
  sleep .2
done
echo "a node with a budget of 256 MiB took $most MiB"; [ $most -le 256 ]
