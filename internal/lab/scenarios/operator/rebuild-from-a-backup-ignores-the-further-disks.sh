#!/usr/bin/env bash
# `node rebuild --backup` refuses a node that has room for all blocks on its further disks, and so
# cannot bring back a cluster whose data/ is on a small disk, as docs/operating.md lays it out. `node restore` takes the same node.
# CONTROL=1 gives data/ a large disk.
. "$(dirname "$0")/lib.bash"
found 0 1 2
size=150M; [ -z "$CONTROL" ] || size=1G
tmpfs $T/n0/data $size; tmpfs $T/disk0 1G; give_disks 0 $T/disk0
start 0 1 2; ready 0 1 2
save large 200M
must "$FG" node backup $T/n0 $T/backup

# Node 2 is lost for good. The others are emptied, further disks too.
crash 0 1 2; rm -rf $T/n[012]/data/* $T/disk0/blocks; must "$FG" node init-disk $T/n0 $T/disk0
start 1; await "node 1 runs" get 1 metrics >/dev/null
if ! "$FG" node rebuild $T/n0 0 1 --backup $T/backup --yes >$T/out 2>&1; then
  grep -q "no room" $T/out || { cat $T/out; broken "the rebuild fails for another reason"; }
  shows "with $(df -h --output=avail $T/disk0 | tail -1 | xargs) free on its further disk, a backup of 200M is refused: $(tail -1 $T/out)"
fi
start 0
ada resume $(ada resume 2>/dev/null) >/dev/null 2>&1
rm -rf $T/users/ada/cache
ada cat /large | cmp - $T/saved/large || shows "the file is not back"
fine "the cluster is rebuilt from the backup"
