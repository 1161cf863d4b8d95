#!/usr/bin/env bash
# A61, A62. After the backup, a directory in a scratch one is emptied and gets an ordinary rule. A restore brings its scratch files
# back, so that rule cannot be set again. "resume" must still be possible. CONTROL=1: nothing is scratch.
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
