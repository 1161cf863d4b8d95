#!/usr/bin/env bash
# The servers have rolled back. If "invite" is the command that raises the alarm, it must exit with 4. CONTROL=1: no rollback.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
up && "$FG" dev down $C && cp -a $C/nodes $T/old && up && as alice mkdir /d || exit 2
[ -n "$CONTROL" ] || { "$FG" dev down $C && rm -r $C/nodes && mv $T/old $C/nodes && up; } || exit 2
as alice invite >/dev/null; code=$?
as alice status >/dev/null 2>&1; [ $? = 4 ] && [ $code != 4 ] || exit 0
echo "BUG: invite has raised the alarm, and exits with $code"; exit 1
