#!/usr/bin/env bash
# /build is scratch. After the servers' backup, the administrator empties /build/release and gives it an ordinary rule of
# its own. The servers are then restored, and every device has the alarm. "resume HEAD" fails with "directory not empty",
# names no directory, and no flag helps. No device can remove the file, since all have an alarm, so nobody can recover.
# Breaks A61 and A62 (resume works from either side, sets lost rules again where it can, and lists other losses).
# Cause: client/carryover.go, restoreRule, assumes that a rule without readers or protection can be set on any
# directory. Apply refuses one that takes scratch files from under their rule (internal/core/state/scratch.go).
# CONTROL=1 leaves /build an ordinary directory.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
scratch=--scratch; [ -n "$CONTROL" ] && scratch=
up && as alice mkdir /build && as alice rule set /build --writers everyone $scratch || exit 2
as bob mkdir /build/release && echo old | as bob put - /build/release/app || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/backup && up || exit 2
as alice rm /build/release/app && as alice rule set /build/release --writers bob || exit 2
as bob ls / && as carol ls / || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/backup $C/nodes && up || exit 2
for user in alice bob carol; do as $user ls / 2>/dev/null; [ $? = 4 ] || exit 2; done
head=$(as alice resume) || exit 2
as alice resume $head || as alice resume --accept-lost-rules --accept-unaudited $head 2>$T/err
as bob recover && as bob ls / && exit 0
echo "after a restore, nobody can end the alarms: $(cat $T/err)"
exit 1
