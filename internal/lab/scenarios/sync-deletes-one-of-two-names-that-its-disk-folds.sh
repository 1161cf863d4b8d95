#!/usr/bin/env bash
# docs/sync.md: the first sync deletes nothing, and the second of two names that the disk takes for one is left out.
# Bob's first sync fetches directories that hold both "Makefile" and "makefile" onto exFAT. Both are given their names
# at once, by a look and then a rename, so both succeed. The sync then misses one, and deletes it for everybody.
# It needs a loop device, exfat-fuse and exfatprogs. CONTROL=1: the names differ in more than case.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
PATH=$PATH:/usr/sbin:/sbin; D=$T/disk
command -v mkfs.exfat >/dev/null && command -v mount.exfat-fuse >/dev/null && [ -c /dev/fuse ] || exit 77
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $D && truncate -s 64M $T/image && mkfs.exfat $T/image >/dev/null || exit 2
loop=$(losetup --find --show $T/image) || exit 77
MOUNTS=$D; mount.exfat-fuse $loop $D >/dev/null 2>&1
losetup -d $loop # which takes effect once it is unmounted
mountpoint -q $D || exit 2
second=makefile; [ -z "${CONTROL:-}" ] || second=makefile2
for i in $(seq 40); do
  mkdir -p $T/hers/p$i && echo "upper $i" >$T/hers/p$i/Makefile && echo "lower $i" >$T/hers/p$i/$second || exit 2
done
as alice put -r $T/hers /team || exit 2
for run in first second; do
  as bob sync -v $D/his /team >$T/out 2>/dev/null
  echo "the $run sync changed $(grep -c '^saved' $T/out) saved entries"
  sleep 1.5 # The kernel remembers a name for a second.
done
[ -d $D/his/p40 ] && as carol get -r /team $T/after || exit 2
diff -r $T/hers $T/after >$T/diff && exit 0
echo "Bob changed nothing, but his sync deleted $(grep -c "^Only in $T/hers" $T/diff) saved files and overwrote $(grep -c '^diff' $T/diff)"
exit 1
