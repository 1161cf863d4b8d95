#!/usr/bin/env bash
# `recover` says so if its record of saves may have a gap. Bob saves a report, gets his home back from an earlier backup, and goes on.
# The servers are then restored from a backup that lacks the report. `recover` lists only his later save, and says nothing of a gap.
# CONTROL=1 leaves the home alone, so that the report is listed.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C "$@" >/dev/null 2>&1; }
up --nodes 1 && echo a | as bob put - /first && as alice ls / >/dev/null && "$FG" dev down $C || exit 2
cp -a $C/nodes $T/nodes; cp -a $C/users/bob $T/home; up && echo b | as bob put - /report || exit 2
[ -n "$CONTROL" ] || { rm -r $C/users/bob; cp -a $T/home $C/users/bob; }
echo c | as bob put - /later && as alice ls / >/dev/null && "$FG" dev down $C || exit 2
rm -r $C/nodes; mv $T/nodes $C/nodes; up || exit 2
for u in alice bob; do as $u ls / >/dev/null 2>&1; [ $? = 4 ] || exit 2; done
head=$(as alice resume 2>&1 | grep -oE '[0-9]+:[0-9a-f]{16,}' | tail -1); as alice resume $head >$T/resume 2>&1 || { cat $T/resume; exit 2; }
as bob recover >$T/out 2>&1; cat $T/out; grep -q /later $T/out || exit 2
grep -qE '/report|gap|far enough' $T/out
