#!/usr/bin/env bash
# B64. With one of three nodes down, "recover --save-again" must stop at a large file that a restore has lost, and get past it with --skip-stuck.
# CONTROL=1: all are up.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; enrol bob
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
head -c 3M /dev/urandom | as bob put - /out/large && echo work | as bob put - /small && ada ls / >/dev/null || exit 2
crash 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2; ready 0 1 2
ada resume "$(ada resume 2>/dev/null)" 2>/dev/null || exit 2
[ -n "$CONTROL" ] || stop 2
save other
as bob recover --save-again
[ $? = 1 ] && ! ada stat /small || { echo "it has not stopped at the large file"; exit 1; }
as bob recover --save-again --skip-stuck
[ "$(ada cat /small)" = work ] || { echo "the small file is not saved again"; exit 1; }
