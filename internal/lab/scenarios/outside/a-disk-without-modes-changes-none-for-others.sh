#!/bin/bash
# A sync does on one side what was changed on the other (docs/sync.md). FAT, exFAT, NTFS and most shares keep no modes, and show for all files what the
# mount's options say. If such a disk is mounted with another umask, the next sync saves every file anew with that mode, for everybody, though nobody has
# changed one. A key of mode 600 becomes 755, and its writer becomes bob. This needs the package ntfs-3g; exfat-fuse does the same.
. "$(dirname "$0")/lib.bash"
need ntfs-3g mkntfs
cluster
mkdir source disk
echo secret >source/key.txt
echo text >source/notes.txt
chmod 600 source/key.txt
must as alice put -r source /team
truncate -s 32M image
must mkntfs -F -Q image
MOUNTS+=("$T/disk")
# sync_with UMASK mounts the disk, syncs, and unmounts it.
sync_with() {
	ntfs-3g -o "no_detach,umask=$1" image "$T/disk" >>ntfs.log 2>&1 &
	local server=$!
	await mountpoint -q disk
	as bob sync "$T/disk/team" /team >out 2>&1
	code=$?
	must test -s disk/team/key.txt
	must umount disk
	wait $server
}
modes() { as alice ls -l /team | awk '{ print $1, $2, $NF }'; }
before=$(modes)
sync_with 0
[ $code = 0 ] || broken "the first sync: $(<out)"
if control; then sync_with 0; else sync_with 022; fi
[ "$(modes)" = "$before" ] || fault "nobody changed a file, but '$before' became '$(modes)' (exit $code)"
