#!/usr/bin/env bash
# spec/cluster.md and docs/history.md, "Catching up": an emptied node fetches its history by itself.
# It stops while less than a twentieth of the disk, or 8 GiB, is free (internal/server/node/backfill.go:45, sources.go:58), however little it
# lacks, though saves go on down to 2 GiB (internal/server/blocks/disks/write.go:14). docs/history.md has that limit, but the status
# (internal/server/node/node.go:482) says that there is no room for the history, and names no figure. So this passes if the node
# fetches the history, or else says how much must be free. The disk is a sparse file. CONTROL=1 leaves 20 GiB free, and not 5.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
budget 512
up --nodes 3
fill 200000 0 500
fault kill 2 || broken "node 2 cannot be killed"
data=$C/nodes/2/data; had=$(du -sm $data/ledger | cut -f1)
rm -rf $data; mkdir $data $T/disk
truncate -s 200G $T/image && mkfs.ext4 -q -m 0 -N 20000 -J size=16 -E nodiscard $T/image && mount -o loop,noinit_itable $T/image $T/disk || broken "no disk"
MOUNTS="$data $T/disk"
mkdir -m 700 $T/disk/data && mount --bind $T/disk/data $data || broken "the disk cannot be mounted"
free=5; [ -z "$CONTROL" ] || free=20
fallocate -l $(($(df -B1 --output=avail $T/disk | tail -1) - (free << 30))) $T/disk/others || broken "the disk cannot be filled"
"$FG" dev up $C --only 2 >/dev/null 2>&1 || broken "no restart"
within 60 grep -q "restored a snapshot" $C/nodes/2/log || broken "the node has taken no snapshot: $(tail -1 $C/nodes/2/log)"
within 60 grep -q "fetched all of the history" $C/nodes/2/log && fine "with $free GiB free, the node has fetched its history"
as alice cluster status >$T/status 2>&1; cat $T/status
grep -q "^node 2: .*[0-9] [MG]i\?B" $T/status && fine "the node says how much room it needs"
grep -q "^node 2: it has no room" $T/status || broken "the node lacks history for another reason"
shows "with $free GiB free, a node says that it has no room for the rest of a ledger of $had MiB"
