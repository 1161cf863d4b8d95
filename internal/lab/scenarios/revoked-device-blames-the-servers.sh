#!/usr/bin/env bash
# A revoked device tries one save. Its later reads must still say that it is not enrolled.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; save a
as bob join --user bob $(ada invite) >$T/request 2>$T/said || exit 2
ada approve --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
echo x | as bob put - /x || exit 2
ada revoke bob || exit 2
echo y | as bob put - /y
for command in "cat /a" "ls /" "mkdir /d"; do
  as bob --timeout 30s $command 2>&1 | grep 'not enrolled' || bug "after $command, a revoked device is not told that it is one"
done
