#!/usr/bin/env bash
# After the backup, Bob saves /keys/k. Alice moves /keys to /vault and makes that private, which Bob's device sees. After a restore,
# his "recover --save-again" may not put the file where a newcomer reads it. CONTROL=1: Bob makes the move.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
node backup
mover=alice; [ -z "${CONTROL:-}" ] || mover=bob
as bob mkdir /keys && echo SECRET | as bob put - /keys/k && as $mover mv /keys /vault || exit 2
as alice rule set /vault --readers alice,bob 2>/dev/null && as bob ls /vault || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume --accept-lost-rules $(as alice resume 2>/dev/null) >/dev/null 2>&1 && as alice rekey || exit 2
as bob recover --save-again
as eve join --user eve "$(as alice invite 2>/dev/null)" >$T/request 2>$T/joined || exit 2
as alice approve --fingerprint $(grep -Eo '([0-9a-f]{4}-){7}[0-9a-f]{4}' $T/joined) $T/request >/dev/null || exit 2
[ "$(as eve cat /keys/k)" = SECRET ] || exit 0
echo "the newcomer reads the secret"; exit 1
