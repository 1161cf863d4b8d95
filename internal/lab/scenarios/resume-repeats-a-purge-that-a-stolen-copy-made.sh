#!/usr/bin/env bash
# Somebody with a copy of Alice's home purges a file that only a snapshot has. She restores the backup, which is the remedy,
# and resumes. That must not purge it again. CONTROL=1: the copy purges nothing.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
echo precious | as bob put - /release && as alice snapshot add v1 >/dev/null && as bob rm /release || exit 2
node backup
cp -a $C/users/alice $C/users/copy
[ -n "$CONTROL" ] || as copy purge --yes /release >/dev/null || exit 2
as alice ls / || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
"$FG" dev up $C >/dev/null 2>&1 && head=$(as alice resume 2>/dev/null) || exit 2
as alice resume $head || as alice resume --drop-purges $head || exit 2
[ "$(as carol cat --at v1 /release)" = precious ] && exit 0
echo "BUG: the backup had the file, and resume has erased it"; exit 1
