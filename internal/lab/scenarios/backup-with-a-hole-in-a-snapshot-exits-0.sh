#!/usr/bin/env bash
# B59, B60. A disk damages the only copy of a block that only a snapshot needs. "node backup" into a new folder must not exit
# with 0, or the older backup, which has the block, gets rotated away. CONTROL=1: no damage.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup; }
head -c 500K /dev/urandom | as bob put - /app && as alice snapshot add v1 >/dev/null && echo next | as bob put - /app || exit 2
"$FG" dev down $C >/dev/null 2>&1
[ -n "$CONTROL" ] || printf oops | dd of=$(ls -S $C/nodes/0/data/blocks/*.pack1 | head -1) bs=1 seek=250000 conv=notrunc status=none
"$FG" dev up $C >/dev/null 2>&1 || exit 2
node backup || { echo "the backup fails"; exit 0; }
as alice check || { echo "check tells of it"; exit 0; }

"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
node restore >/dev/null 2>&1 && "$FG" dev up $C >/dev/null 2>&1 || exit 2
as carol cat /app >/dev/null || exit 2
as carol cat --at v1 /app >/dev/null 2>$T/err && { echo "the backup has the snapshot"; exit 0; }
echo "the backup and check both exited with 0, but the restored snapshot gives: $(head -1 $T/err)"; exit 1
