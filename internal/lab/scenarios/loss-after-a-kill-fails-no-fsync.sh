#!/usr/bin/env bash
# A150. A killed --writeback mount's changes are overtaken, and the next mount cannot save them. Its fsync succeeds all the same,
# and removals are not blocked, so "copy, sync, delete" deletes the only shared copy. Cause: SaveDeferred in
# internal/access/mount/replay.go replays on a queue of its own, whose losses it throws away. CONTROL=1: nobody overtakes.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"; . "$(dirname "$0")/killed.bash"
sync $A/a $A/b $A && rm $A/src/work
grep -o 'writeback failed.*' $T/alice.log | cut -c1-300
[ -e $B/b/copy ] || [ -e $B/src/work ] && exit 0
echo "the copy was not saved, but sync and rm succeeded: neither file is in the file system"; exit 1
