#!/bin/bash
# docs/history.md, "Dates": the example is '2027-01-10 14:30', and "A date is in your time zone unless it has an offset".
# That form is refused with any offset, and the error shows no form that takes one. Only a time with seconds
# does, and not in the way that git and ls print it, as '2027-01-10 14:30:00 +0100'.
# CONTROL=1: the date has seconds, and its offset is written as in RFC 3339.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
team
echo one | must as ada put - /plan
sleep $((62 - 10#$(date +%S)))
echo two | must as ada put - /plan
if [ -n "$CONTROL" ]; then at=$(TZ=UTC-1 date '+%F %H:%M:00%:z'); else at=$(TZ=UTC-1 date '+%F %H:%M%:z'); fi
out=$(as ada cat --at "$at" /plan 2>cat.log) || bug "a date with an offset is refused: $(head -1 cat.log | cut -c1-60)"
[ "$out" = one ] || bug "--at '$at' gives the version '$out'"
echo "the date was understood"
