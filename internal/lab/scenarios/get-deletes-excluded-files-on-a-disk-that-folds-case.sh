#!/usr/bin/env bash
# docs/files.md: what is excluded is neither copied nor deleted. On a disk that ignores case, Bob excludes his own "data"
# and ".env". A colleague saves "Data" and ".ENV". His get --delete empties his folder, replaces his file, and exits with 0.
# It needs a loop device, exfat-fuse and exfatprogs. CONTROL=1: the colleague's names differ in more than case.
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
dir=Data file=.ENV; [ -z "${CONTROL:-}" ] || dir=Data2 file=.ENV2
mkdir -p $D/app/data && echo mine >$D/app/data/results && echo mine >$D/app/.env && echo code | as alice put - /app/main || exit 2
fetch() { as bob get -r -v --delete --exclude /data --exclude .env /app $D/app; }
fetch >/dev/null && [ -f $D/app/data/results ] || exit 2
echo hers | as alice put - /app/$dir/schema && echo hers | as alice put - /app/$file || exit 2
fetch; code=$?
sleep 1.5 # The kernel remembers a name for a second.
rc=0
for name in data/results .env; do
  [ "$(cat $D/app/$name 2>/dev/null)" = mine ] || { echo "the excluded $name is lost, and get exited with $code"; rc=1; }
done
exit $rc
