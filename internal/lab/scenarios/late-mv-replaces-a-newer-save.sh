#!/bin/bash
# A98. An "mv" gets no answer, and a colleague later saves at its target. A command over 10 s after it must not send it again.
# CONTROL=1 has "rm" in its place.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
echo draft | as alice put - /draft && echo old | as alice put - /final || exit 2
# The watch holds the home with fresh keys, so that the update is signed without a read first.
"$FG" --home $C/users/alice watch /other 2>$T/said & host=$!; PIDS=$host
until grep -q watching $T/said; do [ -e /proc/$host ] || exit 2; sleep .05; done
kill -9 $(cat $C/nodes/*/pid)
if [ "$CONTROL" = 1 ]; then as alice --timeout 1s rm /final; else as alice --timeout 1s mv /draft /final; fi 2>$T/err
grep -q 'may still apply' $T/err || exit 2
old=$((SECONDS + 12)); kill $host; wait $host
"$FG" dev up $C >/dev/null 2>&1 && [ "$(as bob cat /final)" = old ] && echo newer | as bob put - /final || exit 2
while [ $SECONDS -lt $old ]; do sleep .2; done
as alice ls / >/dev/null 2>&1 || exit 2
now=$(as bob cat /final); [ "$now" = newer ] && exit 0
echo "an ls sent a rename that had failed over 10 s before, and a colleague's confirmed save was replaced by: $now"; exit 1
