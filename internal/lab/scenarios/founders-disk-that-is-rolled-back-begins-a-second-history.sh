#!/usr/bin/env bash
# A founder's disk is rolled back to before its first start, with no reboot, so its files are the very same. It must not serve
# an empty file system. Needs a loop device.
. "$(dirname "$0")/nodes.bash"
mkdir $T/n0; truncate -s 500M $T/disk; mkfs.ext4 -qF $T/disk && mount -o loop $T/disk $T/n0 || exit 2
MOUNTS=$T/n0
remount() { umount $T/n0 && "$@" && mount -o loop $T/disk $T/n0 || exit 2; }
found 0; remount cp --sparse=always $T/disk $T/unused
start 0; ready 0; save first; stop 0
remount mv $T/unused $T/disk; start 0
! within 15 is_ready 0 || shows "the node has begun a second history"
status_says "restore a backup" || shows "the node does not say what it waits for"
"$FG" node begin $T/n0 || shows "its operator cannot have it begin"
ready 0
fine "it waits for its data, or for its operator"
