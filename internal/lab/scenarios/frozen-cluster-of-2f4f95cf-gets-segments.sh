#!/usr/bin/env bash
# Large files are edited on a cluster of 2f4f95cf, before and after its rules are upgraded, in a private directory too.
# They outlast a new key, a refilled disk and a backup. Only after the upgrade does any node hold a segmented block.
. "$(dirname "$0")/frozen.bash"
. "$(dirname "$0")/edits.bash"
thaw 2f4f95cf
start 0 1 2
ready 0 1 2
mount_as bob
has_segments() { grep -qra forkguard-segs/1 --include='*.pack1' "$@"; }
edit_both() { for name in image private/image; do scribble $T/bob/$name $T/${name/\//-} || bug "/$name cannot be edited $1"; done; }
both_are_right() {
  rm -rf $C/users/ada/cache
  for name in image private/image; do ada cat /$name | cmp - $T/${name/\//-} && ada check /$name || bug "/$name differs $1"; done
}

for name in image private/image; do
  head -c 9M /dev/urandom >$T/${name/\//-}
  as bob put $T/${name/\//-} /$name || bug "/$name cannot be saved"
done
edit_both "under the old rules"
both_are_right "under the old rules"
! has_segments $T/n[012] || bug "a block has segments before the upgrade"

ada rekey || bug "the keys and the rules cannot be renewed"
edit_both "under the new rules"
edit_both "a second time"
both_are_right "under the new rules"
has_segments $T/n[012] || bug "no block has segments after the upgrade"

"$FG" node backup $T/n0 $T/backup && has_segments $T/backup || bug "the backup lacks them"
stop 0
empty 0
start 0
ready 0
await "the empty disk is refilled" has_segments $T/n0
ada cluster lost || bug "blocks count as lost"
both_are_right "on a refilled cluster"
