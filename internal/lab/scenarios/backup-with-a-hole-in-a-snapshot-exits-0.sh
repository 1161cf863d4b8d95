#!/usr/bin/env bash
# A disk damages the only copy of a block that only a snapshot needs. "node backup" into a new folder exits with 0, and its warning
# sends the operator to "forkguard check", which says that all is good. So the older backup, which has the block, gets rotated away.
# Breaks B60 (a backup has every block that its history needs); one that lacks history exits with 1 (B59).
# Cause: copier.get in internal/server/backup/backup.go treats a snapshot's blocks like those that may have expired meanwhile.
# CONTROL=1: no damage.
# Open bug: expected to fail.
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
