#!/usr/bin/env bash
# After the backup, Bob saves /keys/k, and /keys is then made private. After a restore the rule is lost, and "recover --save-again" must
# leave the file until the rule is back. CONTROL=1: he saves it once /keys is private.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
node backup
as bob mkdir /keys && { [ -n "$CONTROL" ] || echo SECRET | as bob put - /keys/k; } && as alice rule set /keys --readers alice,bob 2>/dev/null || exit 2
[ -z "$CONTROL" ] || echo SECRET | as bob put - /keys/k || exit 2
as bob ls /keys || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume --accept-lost-rules $(as alice resume 2>/dev/null) >/dev/null 2>&1 && as alice rekey || exit 2
as bob recover --save-again
as eve join --user eve "$(as alice invite 2>/dev/null)" >$T/request 2>$T/joined || exit 2
as alice approve --fingerprint $(grep -Eo '([0-9a-f]{4}-){7}[0-9a-f]{4}' $T/joined) $T/request >/dev/null || exit 2
[ "$(as eve cat /keys/k)" = SECRET ] || exit 0
echo "the newcomer reads the secret"; exit 1
