#!/usr/bin/env bash
# Bob saves before and after a backup, and nothing crashes. After the restore, "recover" may not say that his record has a gap.
# CONTROL=1: he has done nothing before the backup.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
restore_and_resume() {
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
  "$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
}
[ -n "${CONTROL:-}" ] || echo old | as bob put - /f || exit 2
node backup
echo new | as bob put - /f || exit 2
restore_and_resume
as bob recover >$T/said 2>&1 || exit 2
! grep 'has a gap' $T/said || shows "a whole record is said to have a gap"
