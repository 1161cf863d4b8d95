#!/usr/bin/env bash
# Bob saves /keys/k. Carol, an administrator, moves /keys to /vault and makes that private. After a restore Alice, who has not heard of
# that, resumes, and Bob lists his saves. Carol then resumes too. His "recover --save-again" may not publish the file.
# CONTROL=1: Bob does nothing before Carol has resumed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
restore_and_resume() {
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
  "$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
}
as alice user admin carol yes 2>/dev/null && as carol ls / && as bob ls / || exit 2
node backup
echo SECRET | as bob put - /keys/k && as carol mv /keys /vault && as carol rule set /vault --readers carol,bob 2>/dev/null || exit 2
restore_and_resume
[ -n "${CONTROL:-}" ] || as bob recover >/dev/null 2>&1 || exit 2
as carol resume --accept-lost-rules $(as carol resume 2>/dev/null) >/dev/null 2>&1 && as carol rekey || exit 2
as bob recover --save-again
as eve join --user eve "$(as alice invite 2>/dev/null)" >$T/request 2>$T/joined || exit 2
as alice approve --fingerprint $(grep -Eo "([0-9a-f]{4}-){7}[0-9a-f]{4}" $T/joined) $T/request >/dev/null || exit 2
[ "$(as eve cat /keys/k 2>/dev/null)" != SECRET ] || shows "the newcomer reads the secret"
