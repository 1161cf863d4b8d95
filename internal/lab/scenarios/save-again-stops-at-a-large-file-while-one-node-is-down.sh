#!/usr/bin/env bash
# B64. With one of three nodes down, "recover --save-again" must get past a large file that a restore has lost. CONTROL=1: all are up.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; enrol bob
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
head -c 3M /dev/urandom | as bob put - /large && echo work | as bob put - /small && ada ls / >/dev/null || exit 2
crash 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2; ready 0 1 2
ada resume "$(ada resume 2>/dev/null)" 2>/dev/null || exit 2
[ -n "$CONTROL" ] || stop 2
save other
as bob recover --save-again
[ "$(ada cat /small)" = work ] || { echo "the small file is not saved again"; exit 1; }
