#!/bin/bash
# A node gets two further disks. One is unmounted and comes back, and one is replaced, as the runbook of ForkguardDiskOut says.
# Then a backup is restored onto such disks.
. "$(dirname "$0")/runbook.bash"
new_disk() { mkdir -p $T/$1; mount -t tmpfs -o size=200M tmpfs $T/$1 || exit 2; MOUNTS="$MOUNTS $T/$1"; }
init_disk() { "$FG" node init-disk $T/n0 $T/$1 2>/dev/null || bug "$1 cannot be labelled"; }
has_no_packs() { ! compgen -G "$1/*.pack1" >/dev/null; }
is_whole() { has 0 node_blocks -eq "$(metric 1 node_blocks)" && is_ready 0; }
save_many() { for i in $(seq 16); do save $1$i; done; }
found 0 1 2; start 0 1 2; ready 0 1 2; save_many before

stop 0
for disk in a b; do new_disk $disk; init_disk $disk; done
echo "disks = ['$T/a', '$T/b']" >>$T/n0/node.toml
start 0; ready 0
await "the blocks leave the log's disk" has_no_packs $T/n0/data/blocks
save_many after

mkdir $T/aside; MOUNTS="$MOUNTS $T/aside"; mount --bind $T/a $T/aside && umount -l $T/a || exit 2
await "the alert fires" has 0 node_block_disks_out -eq 1
await "the status names the disk" status_says "$T/a is out"
save_many meanwhile
await "its blocks are replaced" is_whole
crash 0; start 0; ready 0
[ -z "$(ls $T/a)" ] || bug "the node has written into the mount point"
mount --bind $T/aside $T/a || exit 2
await "the disk is used again" has 0 node_block_disks_out -eq 0
await "no block is there twice" is_whole

umount -l $T/b; new_disk b
await "the alert fires again" has 0 node_block_disks_out -eq 1
init_disk b
await "the new disk is used" has 0 node_block_disks_out -eq 0
await "its blocks are replaced" is_whole
for n in 1 2; do stop $n; empty $n; start $n; ready $n; done
all_is_there

"$FG" node backup $T/n0 $T/backup >/dev/null 2>&1 || bug "there is no backup"
stop 0 1 2
for n in 0 1 2; do empty $n; done
restore() { "$FG" node restore $T/n$1 $T/backup 2>&1; }
restore 0 | grep -q "not empty" || bug "a restore takes disks that have a later history's blocks"
for disk in a b; do rm -r $T/$disk/blocks; init_disk $disk; done
for n in 0 1 2; do restore $n >$T/log-restore || bug "node $n cannot be restored"; done
has_no_packs $T/n0/data/blocks || bug "the restore has filled the log's disk"
start 0; await "node 0 has the backup's blocks" has 0 node_blocks -ge 48
