#!/usr/bin/env bash
# A node must keep within its container's memory, under load and when its tree is filled. No real control group is made:
# memory.max is a file in a private mount namespace, and the nodes' anonymous memory is compared with it.
# Runs alone: its load is refused where the nodes get no CPU.
. "$(dirname "$0")/lib.bash"

# load_under MIB FILES: fails the script if a node takes more, and returns the exit code of the load.
load_under() {
  local cap=$1 most=0 load held n
  "$FG" dev down $C >/dev/null 2>&1; rm -rf $C
  unshare -m sh -c "mount -t tmpfs none /sys/fs/cgroup && echo $((cap << 20)) >/sys/fs/cgroup/memory.max && '$FG' dev up $C" >/dev/null 2>&1 || exit 2
  "$FG" dev load --cluster $C --generate peak --scale 0.05 --duration 10s --users 50 --files $2 --max-gb 0.2 --quick-check >$T/out 2>&1 &
  load=$!; PIDS="$PIDS $load"
  while kill -0 $load 2>/dev/null; do
    for n in 0 1 2; do
      held=$(awk '/RssAnon/ { print int($2 / 1024) }' /proc/$(cat $C/nodes/$n/pid)/status)
      [ $held -gt $most ] && most=$held
    done
    sleep .1
  done
  echo "under a cap of $cap MiB, with $2 files, a node held $most MiB"
  [ $most -le $cap ] || exit 1
  wait $load
}

load_under 512 20000 || { cat $T/out; exit 1; }
load_under 256 900000 && { echo "the tree was not filled"; exit 2; }
grep -E 'no space|not saved' $T/out && as alice ls /
