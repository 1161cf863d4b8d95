#!/usr/bin/env bash
# A token's directory loses its readers and gets them again. Its jobs' "log" works there. CONTROL=1: the rule stays.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out && as alice rule set /out --readers alice,bob && token=$("$FG" --home $C/users/bob token create /out 2>/dev/null) || exit 2
[ -n "$CONTROL" ] || { as alice rule remove /out && as alice rule set /out --readers alice,bob; } || exit 2
job() { FORKGUARD_TOKEN=$token "$FG" --home $T/job "$@"; }
echo x | job put - /out/f || exit 2
job log /out/f || exit 1
