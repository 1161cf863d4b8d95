#!/usr/bin/env bash
# A61, A62. A protected directory's readers change from one group to another, and 1,025 users are in both, which is more than its
# rule can name. "resume" must still be possible on a history from before that. CONTROL=1 has 1,024 such users.
. "$(dirname "$0")/lib.bash"
n=1025; [ -n "$CONTROL" ] && n=1024
users=$(seq -f u%g $n)
up() { "$FG" dev up $C "$@" >/dev/null 2>&1; }
up --nodes 1 --users alice,bob,$(echo $users | tr ' ' ,) || exit 2
as alice group add staff bob $users && as alice group add developers $users || exit 2
as alice mkdir /release && as alice rule set /release --protected --readers @staff --writers u1 || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/backup && up || exit 2
as alice rule set /release --readers @developers && as u1 ls / || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/backup $C/nodes && up || exit 2
head=$(as alice resume) || exit 2
as alice resume $head >/dev/null 2>&1 || as alice resume --accept-lost-rules --accept-unaudited $head 2>$T/err
as u1 recover >/dev/null 2>&1 && as u1 ls / && exit 0
echo "after a restore, nobody can end the alarms: $(cat $T/err)"
exit 1
