#!/usr/bin/env bash
# Two snapshots are from before a directory became scratch. A restore to the second works after one to the first. CONTROL=1: no scratch rule.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
for name in first second; do echo $name | as alice put - /d/f && as alice snapshot add $name >/dev/null || exit 2; done
[ -n "$CONTROL" ] || as alice rule set /d --writers everyone --scratch || exit 2
as alice restore --at first /d && [ "$(as alice cat /d/f)" = first ] || exit 2
said=$(as alice restore --at second /d 2>&1) || exit 0
[ "$(as alice cat /d/f)" = second ] && exit 0
echo "the restore exited with 0 and said '$said', but the file is not the snapshot's"; exit 1
