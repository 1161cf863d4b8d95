#!/usr/bin/env bash
# A restore deletes data/ledger.copy only after its last sync. If the power fails just after it has exited with 0,
# that folder comes back, and the node refuses to start: "a restore was interrupted". CONTROL=1 syncs the disk first.
# Needs a loop device and python3. The cut is ext4's shutdown without a flush of its journal.
. "$(dirname "$0")/nodes.bash"
mkdir $T/n0; truncate -s 500M $T/disk; mkfs.ext4 -qF $T/disk && mount -o loop $T/disk $T/n0 || exit 2
MOUNTS=$T/n0
found 0; start 0; ready 0; save one
"$FG" node backup $T/n0 $T/backup >/dev/null || bug "the backup fails"
stop 0; rm -r $T/n0/data; sync -f $T/n0
"$FG" node restore $T/n0 $T/backup >/dev/null || bug "the restore fails"
[ "$CONTROL" != 1 ] || sync -f $T/n0
python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' $T/n0 || exit 2
umount $T/n0 && mount -o loop $T/disk $T/n0 || exit 2
start 0
decided() { is_ready 0 || grep "was interrupted" $T/log0; }
await "the node starts or refuses" decided
is_ready 0 || shows "the node does not start on a restore that had exited with 0"
fine "the node starts"
