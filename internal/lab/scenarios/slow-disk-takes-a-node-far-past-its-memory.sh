#!/bin/bash
# Five nodes have 256 MiB each. Each sync on one of them takes five seconds, while a user saves one large file.
# The copies that wait for that disk must not take its node past the budget.
# The budget is told, not enforced, as in node-ignores-its-memory-cap.sh. CONTROL=1 delays each sync by only a microsecond.
. "$(dirname "$0")/nodes.bash"
is_traced() { ! grep -q '^TracerPid:\s*0' /proc/$1/task/*/status; }
mount -t tmpfs none /sys/fs/cgroup && echo $((256 << 20)) >/sys/fs/cgroup/memory.max || exit 2
export GOMAXPROCS=2
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4
umount /sys/fs/cgroup
delay=5s; [ -z "$CONTROL" ] || delay=1
strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=$delay -p ${PID[2]} 2>/dev/null & PIDS="$PIDS $!"
await "the disk is slow" is_traced ${PID[2]}
head -c 800M /dev/urandom | ada put - /big & saving=$!
most=0
while kill -0 $saving 2>/dev/null; do
  now=$(awk '/RssAnon/ { print int($2 / 1024) }' /proc/${PID[2]}/status) || exit 2
  [ $now -le $most ] || most=$now
  sleep .1
done
wait $saving || bug "the file cannot be saved"
[ $most -le 256 ] || shows "a node with a budget of 256 MiB took $most MiB"
fine "it took $most MiB"
