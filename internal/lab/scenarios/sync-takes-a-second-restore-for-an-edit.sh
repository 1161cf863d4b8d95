#!/usr/bin/env bash
# A directory of a synced folder is restored from a backup, and the restore is run again, as after an interruption.
# The first gives a conflict. The second must not replace the later version for everybody either.
# CONTROL=1: it is restored only once.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir -p $T/folder/docs || exit 2
echo old >$T/folder/docs/plan; as alice sync $T/folder /team && cp -a $T/folder/docs $T/backup || exit 2
sleep .1; echo "a month of work" | as bob put - /team/docs/plan && as alice sync $T/folder /team || exit 2
restore() { cp -a $T/backup/. $T/folder/docs/ && as alice sync $T/folder /team || exit 2; }
restore
[ -n "$CONTROL" ] || restore
as bob get -r /team $T/got >/dev/null || exit 2
grep -rq "a month of work" $T/got || shows "the later version is in no file, and plan holds: $(cat $T/got/docs/plan)"
