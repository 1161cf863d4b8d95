#!/usr/bin/env bash
# An administrator's "revoke" is killed after the revocation has been saved. Her next command gives the tokens their new keys, and
# their jobs go on. CONTROL=1: the command is not killed.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users alice,bob,carol,dave >/dev/null 2>&1 && keyed /out || exit 2
token=$(as bob token create /out 2>$T/err) || { cat $T/err; exit 2; }
job() { echo built | FORKGUARD_TOKEN=$token "$FG" --home $T/job$1 put - /out/f; }
job 1 && as dave ls / >/dev/null || exit 2
"$FG" --home $C/users/alice revoke dave & revoke=$!; PIDS="$PIDS $revoke"
for _ in $(seq 200); do as dave --timeout 1s ls / >/dev/null 2>&1 || break; done
[ -n "$CONTROL" ] || kill -9 $revoke || exit 2
wait $revoke 2>/dev/null
as dave --timeout 5s ls / >/dev/null 2>&1 && exit 2
as alice ls / >/dev/null 2>$T/next; as alice status >>$T/next 2>&1
grep -q rekey $T/next && exit 0
job 2 2>$T/err && { echo "the job went on"; exit 0; }
grep -q 'new keys' $T/err || { cat $T/err; exit 2; }
echo "a colleague's token is dead, and nobody was warned: $(head -1 $T/err)"; exit 1
