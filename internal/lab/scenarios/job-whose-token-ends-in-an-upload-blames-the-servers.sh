#!/bin/bash
# A job whose token is revoked during an upload must be told so, and not blame the servers. CONTROL=1 leaves the trigger out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && keyed /out && token=$(as alice token create /out 2>/dev/null) || exit 2
revoke() { as alice token revoke $(as alice token list | cut -d' ' -f1) >&2 || touch $T/failed; }
[ "$CONTROL" = 1 ] && revoke
{ head -c 20M /dev/urandom; [ "$CONTROL" = 1 ] || { revoke; sleep 2; }; head -c 60M /dev/urandom; } |
  FORKGUARD_TOKEN=$token "$FG" --home $T/job --timeout 5s put - /out/big 2>$T/said; code=$?
[ -e $T/failed ] && exit 2
grep -q revoked $T/said && exit 0
echo "the job exited with $code, and said: $(cat $T/said)"; exit 1
