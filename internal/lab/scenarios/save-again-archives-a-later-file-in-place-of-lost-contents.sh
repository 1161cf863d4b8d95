#!/usr/bin/env bash
# Bob saves a large /report and moves it to /archive/january. A restore loses it. He recovers, and saves the next month as /report.
# "recover --save-again" may not then put that one into the archive. CONTROL=1: he saves no second report.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
restore_and_resume() {
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
  "$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
}
as bob mkdir /archive || exit 2
node backup
head -c 200K /dev/urandom | as bob put - /report && as bob mv /report /archive/january || exit 2
restore_and_resume
as bob recover >/dev/null 2>&1 || exit 2
[ -n "${CONTROL:-}" ] || echo february | as bob put - /report || exit 2
as bob recover --save-again; code=$?
[ "$(as carol cat /archive/january 2>/dev/null)" != february ] || shows "/archive/january has February's report, and the exit code was $code"
