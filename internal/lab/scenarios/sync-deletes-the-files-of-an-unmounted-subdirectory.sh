#!/usr/bin/env bash
# Bob moves a synced subdirectory's files to another disk, and mounts that in its place. Once it is not mounted, the
# empty directory below must not look like their deletion. CONTROL=1: the disk stays mounted.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
F=$T/folder
mkdir -p $F/photos $T/disk && echo one >$F/photos/one && as bob sync $F /team || exit 2
mount -t tmpfs none $T/disk || exit 77
MOUNTS="$F/photos $T/disk"
mv $F/photos/one $T/disk && mount --bind $T/disk $F/photos || exit 2
as bob sync $F /team
[ -n "${CONTROL:-}" ] || umount $F/photos || exit 2
as bob sync -v $F /team
[ "$(as alice cat /team/photos/one)" = one ] || { echo "the file is deleted for everybody"; exit 1; }
[ -z "${CONTROL:-}" ] || exit 0
rm $F/photos/one && as bob sync $F /team || exit 1
! as alice stat /team/photos/one 2>/dev/null || { echo "a later deletion is not sent"; exit 1; }
