#!/usr/bin/env bash
# Bob renames /staging to /release, which a restore cuts off. Carol then removes the stale /staging and makes it anew. His "recover
# --save-again" must give /release its files, or say that it has not, and leave her directory. CONTROL=1: she only removes it.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
restore_and_resume() {
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data; node restore
  "$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
}
echo A | as bob put - /staging/a || exit 2
node backup
as bob mv /staging /release || exit 2
restore_and_resume
as carol rm -r /staging || exit 2
[ -n "${CONTROL:-}" ] || as carol mkdir /staging || exit 2
as bob recover --save-again || exit 0
[ "$(as carol cat /release/a)" = A ] || shows "it exits with 0, /release is empty, and the root has only: $(as carol ls /)"
[ -n "${CONTROL:-}" ] || as carol stat /staging >/dev/null || shows "Carol's directory is gone"
