#!/usr/bin/env bash
# A restore loses a private directory and its rule. Bob's sync must leave its files until the rule is back, as "recover --save-again" does.
# CONTROL=1: the rule is set again first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
make_private() { as alice mkdir /team/keys && as alice rule set /team/keys --readers alice,bob || exit 2; }
as alice mkdir /team && node backup && make_private
echo SECRET | as alice put - /team/keys/k && as bob sync $T/folder /team || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume --accept-lost-rules $(as alice resume 2>/dev/null) >/dev/null 2>&1 && as alice rekey || exit 2
[ -z "${CONTROL:-}" ] || make_private
as bob recover >/dev/null 2>&1 || exit 2
as bob sync -v $T/folder /team
[ "$(as carol cat /team/keys/k)" = SECRET ] || exit 0
echo "Carol reads the secret"; exit 1
