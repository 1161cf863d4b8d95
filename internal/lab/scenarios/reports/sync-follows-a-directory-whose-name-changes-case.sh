#!/usr/bin/env bash
# docs/sync.md: what is changed on one side is done on the other. On a disk that ignores case, as those of macOS and Windows do,
# a colleague renames "notes" to "Notes". If the folder holds an excluded file, such as the manual's .DS_Store, the sync deletes
# all the local files and never fetches them again. Every later run exits with 1. The servers still have them.
# Cause: a clash of names does not hold the removals back (internal/access/synced/round.go:151 and 176), in the
# hope that they free the name. But the old directory stays for its excluded file (internal/access/synced/plan/plan.go:186).
# The disk here is exFAT, so this needs a loop device and the packages exfat-fuse and exfatprogs.
# CONTROL=1: there is no excluded file.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
needs mkfs.exfat mount.exfat-fuse losetup; [ -c /dev/fuse ] || broken "no FUSE"
up
mkdir -p disk hers/notes; MOUNTS=$T/disk
truncate -s 32M image && mkfs.exfat image >/dev/null && loop=$(losetup --find --show image) || broken "no loop device"
mount.exfat-fuse $loop $T/disk >/dev/null 2>&1
losetup -d $loop # which takes effect once it is unmounted
mountpoint -q disk && mkdir disk/his && [ -d disk/HIS ] || broken "no disk that ignores case"
echo text >hers/notes/plan && as alice sync hers /team || broken "Alice's first sync"
his_sync() { as bob sync -v --exclude .DS_Store disk/his /team; }
his_sync && [ -f disk/his/notes/plan ] || broken "Bob's first sync"
control || echo view >disk/his/notes/.DS_Store
mv hers/notes hers/Notes && as alice sync hers /team || broken "her rename"
for _ in 1 2 3; do sleep 2; his_sync; done # The kernel remembers a name for a second.
[ "$(cat disk/his/Notes/plan)" = text ] || bug "after a colleague changed only the case of a directory's name, its files are deleted here, and three syncs do not bring them back"
fine "the files are there"
