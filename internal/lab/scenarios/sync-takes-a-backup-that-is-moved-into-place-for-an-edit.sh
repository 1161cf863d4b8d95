#!/usr/bin/env bash
# A directory of a synced folder is restored by moving its backup, which is outside the folder on the same disk, into its place.
# Its earlier version must not replace the later one for everybody. CONTROL=1: the backup is copied instead.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir -p $T/folder/docs || exit 2
echo old >$T/folder/docs/plan; as alice sync $T/folder /team && cp -a $T/folder/docs $T/backup || exit 2
sleep .1; echo "a month of work" | as bob put - /team/docs/plan && as alice sync $T/folder /team || exit 2
sleep .1; rm -r $T/folder/docs
if [ -n "$CONTROL" ]; then cp -a $T/backup $T/folder/docs; else mv $T/backup $T/folder/docs; fi
as alice sync $T/folder /team && as bob get -r /team $T/got >/dev/null || exit 2
grep -rq "a month of work" $T/got || shows "the later version is in no file, and plan holds: $(cat $T/got/docs/plan)"
