#!/usr/bin/env bash
# After the backup a quota is raised, and Bob replaces a file by a larger one with "rm" and "put". The restore brings back the old
# quota. "recover --save-again" must not remove the file if its successor is then refused. CONTROL=1: the quota is raised again first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
as alice mkdir /d && as alice quota set --bytes 1000 /d && echo old | as bob put - /d/report || exit 2
node backup
as alice quota set --bytes 9000 /d && as bob rm /d/report && head -c 2000 /dev/zero | as bob put - /d/report || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
[ -z "$CONTROL" ] || as alice quota set --bytes 9000 /d || exit 2
as bob recover --save-again
[ -n "$(as alice ls /d)" ] && { echo "the file has a version"; exit 0; }
echo "the restore brought back /d/report, and recover --save-again left no version of it"; exit 1
