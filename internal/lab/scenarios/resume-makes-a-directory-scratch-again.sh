#!/usr/bin/env bash
# A62, B42. A directory was scratch at the time of the backup, and has been made an ordinary one since. After a restore, "resume"
# must make it one again, or say that it is scratch. CONTROL=1: the backup is made after the change of the rule.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
as alice mkdir /out && as alice rule set /out --writers everyone --scratch || exit 2
node backup
as alice rule set /out --scratch=false || exit 2
[ -z "$CONTROL" ] || node backup
as alice mkdir /later || exit 2

"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
node restore
"$FG" dev up $C >/dev/null 2>&1 || exit 2
head=$(as alice resume 2>$T/said) && as alice resume $head >>$T/said 2>&1 || { cat $T/said; exit 2; }
grep -E 'no longer|now:' $T/said | sort -u
sed "s,$T,,g" $T/said | grep -qi scratch && { echo "resume tells of it"; exit 0; }
as alice rule list | grep -q SCRATCH || { echo "the directory is an ordinary one"; exit 0; }

echo release | as alice put - /out/app && as alice snapshot add v1 >/dev/null && echo next | as alice put - /out/app || exit 2
as alice retention 4s >/dev/null 2>&1 || exit 2
while [ $SECONDS -lt 150 ]; do
  date | as alice put - /busy; rm -rf $C/users/alice/cache
  as alice cat --at v1 /out/app >/dev/null 2>$T/err || break
  sleep 1
done
echo "resume left /out scratch without a word; after $SECONDS s a snapshot made since gives: $(head -1 $T/err)"; exit 1
