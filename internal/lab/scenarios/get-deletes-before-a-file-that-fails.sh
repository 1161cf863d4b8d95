#!/usr/bin/env bash
# cannot be written (here for "ulimit -f"), it exits with 1, but the folder and every
# other extra are gone from the local disk. A112: deleting comes last, and not at all once an entry has failed.
# Cause: deleteExtras in internal/access/transfer/get_delete.go fetches the successor after the deletions.
# CONTROL=1 gives the large file a name that no folder has.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,dev >/dev/null 2>&1 || exit 2
name=tool; [ -n "$CONTROL" ] && name=tool2
mkdir -p $T/src $T/out/tool; head -c 40M /dev/urandom >$T/src/$name; echo old >$T/out/tool/tool; echo notes >$T/out/old.txt
as admin put -r $T/src /p >/dev/null || exit 2
(trap '' XFSZ; ulimit -f 30000; as dev get -r -v --delete /p $T/out); [ $? = 1 ] || exit 2
[ -f $T/out/tool/tool ] && [ -f $T/out/old.txt ] && exit 0
echo "an entry failed, yet get deleted tool/tool and old.txt; the folder now holds: [$(ls -A $T/out)]"; exit 1
