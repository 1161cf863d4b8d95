#!/usr/bin/env bash
# A65. A restore cuts off the rule of a private directory, and an administrator who never knew of it resumes. A user who knew must
# not recover and save there in the open. CONTROL=1: the backup has a wider rule.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; enrol carol; enrol dave
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
ada user admin carol yes 2>/dev/null && ada mkdir /keys && as carol ls / >/dev/null || exit 2
[ -z "$CONTROL" ] || ada rule set /keys --readers bob,dave --protected || exit 2
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
ada rule set /keys --readers bob --protected && as bob ls /keys || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
as carol resume "$(as carol resume 2>/dev/null)" 2>/dev/null || exit 2
as bob recover
[ $? != 4 ] || exit 0
echo hunter2 | as bob put - /keys/release
[ "$(as dave cat /keys/release)" = hunter2 ] || exit 0
echo "Bob has recovered, and Dave reads his key"; exit 1
