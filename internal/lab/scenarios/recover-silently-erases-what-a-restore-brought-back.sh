#!/usr/bin/env bash
# Bob, an administrator, purges the wrong file. Alice restores a backup to get it back, and resumes. Bob then has to run a plain
# "recover". That must not erase the file for good unless somebody has been told first. CONTROL=1: Bob does not recover.
. "$(dirname "$0")/restored.bash"
as alice user admin bob yes >/dev/null 2>&1 || exit 2
head -c 200K /dev/urandom >$T/thesis
as carol put $T/thesis /thesis && as alice snapshot add nightly >/dev/null && as carol rm /thesis || exit 2
node backup
as bob purge --yes /thesis >/dev/null 2>&1 && as alice ls / || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
"$FG" dev up $C >/dev/null 2>&1 && head=$(as alice resume 2>$T/said) && as alice resume --drop-purges $head 2>>$T/said || exit 2
cat $T/said
[ -n "$CONTROL" ] || as bob recover
as alice cat --at nightly /thesis | cmp - $T/thesis && exit 0
echo "BUG: a plain recover erased the restored file, and said nothing"; exit 1
