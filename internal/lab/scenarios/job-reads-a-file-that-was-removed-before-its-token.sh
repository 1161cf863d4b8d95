#!/usr/bin/env bash
# Bob removes a secret from /out, and only then makes a token for /out. Nodes show its jobs no state from before that. CONTROL=1
# asks for an epoch after the token.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
epoch() { as bob log $1 | awk '{ print $1; exit }'; }
keyed /out && echo hunter2 | as bob put - /out/password && at=$(epoch /out/password) || exit 2
as bob rm /out/password && as bob ls /out && as carol ls /out || exit 2
TOKEN=$(as bob token create --read-only /out) && echo built | as bob put - /out/later || exit 2
[ -n "$CONTROL" ] && at=$(epoch /out/later)
job() { FORKGUARD_TOKEN=$TOKEN "$FG" --home $T/job --timeout 10s "$@"; }
job log /out >/dev/null || exit 2
job get -r --at $at /out $T/got
grep -rqs hunter2 $T/got || exit 0
echo "a job fetched epoch $at, with a file that had been removed before its token was made"
exit 1
