#!/usr/bin/env bash
# A112. A file is to take the place of a folder, and cannot be written. "get -r --delete" must then delete nothing.
# CONTROL=1 gives the file a name that no folder has.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,dev >/dev/null 2>&1 || exit 2
name=tool; [ -n "$CONTROL" ] && name=tool2
mkdir -p $T/src $T/out/tool; head -c 40M /dev/urandom >$T/src/$name; echo old >$T/out/tool/tool; echo notes >$T/out/old.txt
as admin put -r $T/src /p >/dev/null || exit 2
(trap '' XFSZ; ulimit -f 30000; as dev get -r -v --delete /p $T/out); [ $? = 1 ] || exit 2
[ -f $T/out/tool/tool ] && [ -f $T/out/old.txt ] && exit 0
echo "an entry failed, yet get deleted tool/tool and old.txt; the folder now holds: [$(ls -A $T/out)]"; exit 1
