#!/usr/bin/env bash
# B64. "recover" must work after a "resume" that has replaced a protected directory's rule. CONTROL=1 leaves the trigger out.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
up && as alice mkdir /keys && as alice rule set /keys --protected --writers bob && as bob ls /keys || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/backup && up || exit 2
[ -n "$CONTROL" ] || as alice rule set /keys --readers bob || exit 2
echo secret | as bob put - /keys/k && as alice ls /keys || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/backup $C/nodes && up || exit 2
head=$(as alice resume) || exit 2
as alice resume $head
as bob recover 2>$T/err && exit 0
echo "after the resume, bob cannot recover: $(cat $T/err)"
exit 1
