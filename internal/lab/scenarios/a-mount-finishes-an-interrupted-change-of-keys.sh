#!/usr/bin/env bash
# An administrator's "revoke" is killed after the revocation has been saved, and her next command is "mount". The tokens must get their new keys.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /out || exit 2
token=$(as bob token create /out 2>/dev/null) || exit 2
"$FG" --home $C/users/alice revoke carol & revoke=$!; PIDS="$PIDS $revoke"
while kill -0 $revoke && as carol ls / >/dev/null 2>&1; do :; done
kill -9 $revoke; wait $revoke 2>/dev/null
mount_as alice
for attempt in 1 2 3; do # each waits 15 s for its keys
  echo built | FORKGUARD_TOKEN=$token "$FG" --timeout 60s --home $T/job$attempt put - /out/f && exit 0
done
echo "the token has not been given the new keys"; exit 1
