#!/usr/bin/env bash
# On a --writeback mount, Bob compresses a file, syncs the copy, and removes the original, which is deferred. Then all loses power, and
# the cluster is restored. "recover --save-again" first carries out that removal, with no word, and then cannot bring the copy back.
# So neither file is left, though the backup had one. Breaks B64, B105 (a prefix), and docs/alarms.md ("copy, then delete" cannot lose
# its first half). Cause: SaveDeferred (internal/access/mount/replay.go) replays a log from the history that was left, ahead of the
# cut-off saves that came before it. CONTROL=1: the removal is saved before the crash, and --save-again rightly leaves it.
# Open bug: expected to fail.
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
