#!/usr/bin/env bash
# A file from before the scratch rule is moved aside, and a scratch file takes its name. "restore" leaves both. CONTROL=1: nothing takes the name.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo precious | as alice put - /d/f && as alice snapshot add old >/dev/null || exit 2
as alice rule set /d --writers everyone --scratch && as alice mv /d/f /d/f.bak || exit 2
[ -n "$CONTROL" ] || echo junk | as alice put - /d/f || exit 2
as alice restore --at old /d; status=$?
as alice get -r /d $T/d || exit 2
grep -rq precious $T/d && exit 0
echo "restore exited with $status, and removed the file that it was to bring back"; exit 1
