#!/bin/bash
# Once compare has said "forked", neither a --stale mount nor one of the past may answer from its view.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --hostile >/dev/null 2>&1 || exit 2
echo old | as alice put - /f && as alice snapshot add before >/dev/null && as bob ls / >/dev/null || exit 2
"$FG" dev attack $C fork alice bob >/dev/null 2>&1 || exit 2
echo new | as alice put - /f && as alice note >$T/note || exit 2
mount_as bob --stale 10s
mkdir $T/past; MOUNTS="$MOUNTS $T/past"
"$FG" --home $C/users/bob mount --at before $T/past 2>$T/past.log & PIDS="$PIDS $!"; disown
for _ in $(seq 300); do mountpoint -q $T/past && break; sleep .1; done
cat $T/bob/f $T/past/f >/dev/null && sleep .5 && cat $T/bob/f >/dev/null || exit 2
as bob compare $T/note 2>/dev/null; [ $? = 4 ] || exit 2
rc=0
for m in bob past; do got=$(cat $T/$m/f 2>&1) && rc=1; echo "$m, after the alarm: $got"; done
exit $rc
