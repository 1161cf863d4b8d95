#!/usr/bin/env bash
# In his synced folder, Bob renames a directory that has a private one inside. A mount and mv refuse that. His sync may not
# copy the private files to where everybody can read them. CONTROL=1: he tries it with mv.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir -p /team/app/keys && as alice rule set /team/app/keys --readers alice,bob || exit 2
echo SECRET | as alice put - /team/app/keys/k && as bob sync $T/folder /team || exit 2
if [ -n "${CONTROL:-}" ]; then as bob mv /team/app /team/new; else mv $T/folder/app $T/folder/new || exit 2; fi
as bob sync -v $T/folder /team
[ "$(as carol cat /team/new/keys/k)" = SECRET ] || exit 0
echo "Carol reads the secret"; exit 1
