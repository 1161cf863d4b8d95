#!/usr/bin/env bash
# Six administrators flood a node that has 256 MiB with the largest requests. It must keep within that, and go on serving.
# As in node-ignores-its-memory-cap, no real control group is made.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
cap=256
go build -o $T/largest "$(dirname "$0")/programs/largest/main.go" || exit 2
unshare -m sh -c "mount -t tmpfs none /sys/fs/cgroup && echo $((cap << 20)) >/sys/fs/cgroup/memory.max && '$FG' dev up $C --nodes 1 --users alice,bob,c,d,e,f" >/dev/null 2>&1 || exit 2
for user in bob c d e f; do as alice user admin $user yes >/dev/null 2>&1 || exit 2; done
$T/largest $C/users/{alice,bob,c,d,e,f} || exit 2
# The peak, without the program's own pages, which the kernel can drop.
most=$(awk '/VmHWM/ { peak = $2 } /RssFile/ { print int((peak - $2) / 1024) }' /proc/$(cat $C/nodes/0/pid)/status)
echo "under a cap of $cap MiB, the node held $most MiB"
as bob ls / || exit 2
[ $most -le $cap ] || shows "the node is past its memory"
