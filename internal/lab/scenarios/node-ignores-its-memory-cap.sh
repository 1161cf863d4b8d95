#!/usr/bin/env bash
# A node under load must keep within its container's memory. No real control group is made: memory.max is a file in
# a private mount namespace, and the node's anonymous memory is compared with it. CAP is in MiB.
. "$(dirname "$0")/lib.bash"
CAP=${CAP:-512}
unshare -m sh -c "mount -t tmpfs none /sys/fs/cgroup && echo $((CAP << 20)) >/sys/fs/cgroup/memory.max && '$FG' dev up $C" >/dev/null 2>&1 || exit 2
"$FG" dev load --cluster $C --generate peak --scale 0.05 --duration 10s --users 50 --files 20000 --max-gb 0.2 --quick-check >$T/out 2>&1 &
load=$!; PIDS="$PIDS $load"
most=0
while kill -0 $load 2>/dev/null; do
  for n in 0 1 2; do
    held=$(awk '/RssAnon/ { print int($2 / 1024) }' /proc/$(cat $C/nodes/$n/pid)/status)
    [ $held -gt $most ] && most=$held
  done
  sleep .1
done
wait $load || { cat $T/out; exit 1; }
echo "under a cap of $CAP MiB, a node held $most MiB"
[ $most -le $CAP ]
