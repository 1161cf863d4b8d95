#!/usr/bin/env bash
# spec/recovery.md: "you moved the file from elsewhere into a directory that then got such readers: left". After a backup, Bob saves
# /draft/k, renames /draft to /ready, and moves /ready/k into /keys, which Alice then makes private. After a restore, a plain "resume" gives /keys
# its rule again. "recover --save-again" then puts the file at /ready/k and leaves it there, for everybody and for every newcomer.
# CONTROL=1: Bob moves the file straight from /draft.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /keys || exit 2
backup
from=/draft
as bob mkdir /draft && echo SECRET | as bob put - /draft/k || exit 2
[ -n "$CONTROL" ] || { as bob mv /draft /ready && from=/ready; } || exit 2
as bob mv $from/k /keys/k && as alice rule set /keys --readers alice,bob 2>/dev/null && as bob ls /keys >/dev/null || exit 2
go_back
as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 && as alice rekey || exit 2
as bob recover --save-again
enrol eve
for file in /ready/k /draft/k /keys/k; do
  [ "$(as eve cat $file 2>/dev/null)" = SECRET ] && shows "a newcomer reads the private file /keys/k at $file"
done
exit 0
