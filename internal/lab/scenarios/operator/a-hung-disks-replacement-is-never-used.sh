#!/usr/bin/env bash
# A further disk hangs, and is taken out of use. The operator follows the runbook ForkguardDiskOut: he mounts
# a new disk there and labels it. The node never uses it, and goes on saying that the disk hangs.
# Needs a loop device and fsfreeze. CONTROL=1 unmounts the disk without the hang.
. "$(dirname "$0")/lib.bash"
found 0 1 2
real_disk $T/disk; give_disks 0 $T/disk
start 0 1 2; ready 0 1 2
save before
if [ -z "$CONTROL" ]; then
  hang; save meanwhile
  await "the disk is taken out of use" has 0 node_block_disks_out -eq 1
fi
umount -l $T/disk || exit 2
await "the disk is out" has 0 node_block_disks_out -eq 1
tmpfs $T/disk 400M; must "$FG" node init-disk $T/n0 $T/disk
within 60 has 0 node_block_disks_out -eq 0 || shows "a minute after a new disk was labelled, the node says: $(ada cluster status 2>&1 | grep -o 'its disk.*')"
fine "the new disk is used"
