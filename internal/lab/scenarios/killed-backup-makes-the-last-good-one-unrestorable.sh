#!/usr/bin/env bash
# B61, B62. A folder holds a good backup, and the next backup into it is killed midway. The good one must still restore.
# FAULT=table: no kill, but one bad byte in a finished backup's table. CONTROL=1: no fault.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup; }
head -c 500K /dev/urandom | tee $T/kept | as bob put - /kept && node backup >/dev/null || exit 2
head -c 200M /dev/urandom | as bob put - /big || exit 2

has_open_pack() { local pack; for pack in $T/backup/blocks/*.pack1; do [ -s $pack ] && [ ! -e $pack.table ] && return; done; false; }
if [ -n "$CONTROL" ]; then
  node backup >/dev/null || exit 2
elif [ "$FAULT" = table ]; then
  printf oops | dd of=$T/backup/blocks/1.pack1.table conv=notrunc status=none
else
  "$FG" node backup --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null & job=$!; PIDS="$PIDS $job"
  until has_open_pack; do kill -0 $job 2>/dev/null || exit 2; done
  { kill -9 $job; wait $job; } 2>/dev/null
fi

"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
node restore >/dev/null 2>$T/err || { echo "the backup cannot be restored: $(sed "s,$T/,,g" $T/err)"; exit 1; }
"$FG" dev up $C >/dev/null 2>&1 || exit 2
as carol cat /kept | cmp - $T/kept || { echo "the restored cluster lacks the file"; exit 1; }
echo "the backup is restored"
