#!/usr/bin/env bash
# Bob writes a note just after a backup, which is then restored. Both resume and work on. His old note must be refused as stale.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; save before
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
echo late | as bob put - /late && as bob note >$T/note && ada ls / >/dev/null || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
ada resume "$(ada resume)" && as bob recover || exit 2
for _ in $(seq 10); do echo later | as bob put - /late || exit 2; done
ada ls / >/dev/null && ada note >/dev/null || exit 2
ada compare $T/note >$T/said 2>&1; code=$?
[ $code = 1 ] && grep -q 'another generation' $T/said || { cat $T/said; echo "compare has exited with $code"; exit 1; }
