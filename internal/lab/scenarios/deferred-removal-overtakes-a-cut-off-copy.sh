#!/usr/bin/env bash
# B64, B105. On a --writeback mount, Bob compresses a file, syncs the copy, and removes the original, which is deferred. All loses
# power, and a restore loses the copy. The removal must then not be carried out. CONTROL=1: it is saved before the crash.
. "$(dirname "$0")/restored.bash"
head -c 1M /dev/urandom | as bob put - /w/data || exit 2
node backup
mount_as bob --writeback
gzip -k $T/bob/w/data && sync $T/bob/w/data.gz || exit 2
if [ -n "$CONTROL" ]; then
  rm $T/bob/w/data && defer_and_lose_power true
else
  defer_and_lose_power rm $T/bob/w/data
fi
restore_and_resume
as alice stat /w/data >/dev/null || exit 2
as bob ls / >/dev/null 2>&1 # raises the alarm
as bob recover >/dev/null 2>&1 || exit 2
as bob recover --save-again >/dev/null
left=$(as alice ls /w | xargs)
as alice stat /w/data >/dev/null 2>&1 && { echo "the original is kept"; exit 0; }
[ $(as alice cat /w/data.gz | wc -c) -gt 1000000 ] && { echo "the copy is back"; exit 0; }
echo "the original was removed, and its copy is not there: /w holds $left, and data.gz has $(as alice cat /w/data.gz | wc -c) bytes"; exit 1
