#!/usr/bin/env bash
# Nodes 1 and 2 are added but not started, so files go to nodes 0 and 3. Node 4 is added and node 0 gets a new disk, and
# each is sent its own share only. Node 3 crashes, and then 1 and 2 start. `node remove 3`, with no --force, must wait for it.
# CONTROL=disk restarts node 0 on its old disk. CONTROL=order gives the late nodes higher numbers than the one that crashes.
. "$(dirname "$0")/runbook.bash"
dead=3 late="1 2"
[ "$CONTROL" = order ] && dead=1 late="2 3"
found 0; start 0
for n in 1 2 3; do add $n; done
start $dead
mkdir $T/files; for i in $(seq 100); do head -c 200K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files || exit 2
add 4; start 4
await "three vote" has 4 node_voters -eq 3
stop 0; [ "$CONTROL" = disk ] || empty 0; start 0
catch_up 0 $dead
stop $dead; start $dead # or it may rest for 16 s before its next round of repair
await "node 0 has been sent its share" has $dead node_repair_rounds_total -ge 2
sleep 2 # for node 0 to hear of that, which no metric shows
crash $dead
start $late
for _ in $(seq 150); do is_ready 0 && break; sleep .2; done; is_ready 0 || exit 2
as ada --timeout 20s node remove $dead; echo "node remove: exit $?"
start $dead # its disk is sound
ada check >$T/check 2>&1 || { grep '^epoch' $T/check; bug "node remove, with no --force, shut out the node that had the only copies"; }
