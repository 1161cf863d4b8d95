#!/usr/bin/env bash
# Bob renames /d to /e, which a restore cuts off. Alice then moves /d to /vault and makes that private. His "recover --save-again"
# may not copy its files to where a newcomer reads them. EDIT=1: he edits /d/k instead. CONTROL=1: she makes /d private where it is.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
restore_and_resume() {
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
  "$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
}
echo SECRET | as alice put - /d/k && as bob ls /d >/dev/null || exit 2
node backup
if [ -n "${EDIT:-}" ]; then echo SECRET, edited | as bob put - /d/k; else as bob mv /d /e; fi || exit 2
restore_and_resume
dir=/d; [ -n "${CONTROL:-}" ] || { dir=/vault; as alice mv /d /vault || exit 2; }
as alice rule set $dir --readers alice,bob 2>/dev/null || exit 2
as bob recover --save-again
as eve join --user eve "$(as alice invite 2>/dev/null)" >$T/request 2>$T/joined || exit 2
as alice approve --fingerprint $(grep -Eo "([0-9a-f]{4}-){7}[0-9a-f]{4}" $T/joined) $T/request >/dev/null || exit 2
for name in /e/k /d/k; do as eve cat $name 2>/dev/null | grep -q SECRET && shows "the newcomer reads the secret at $name"; done
exit 0
