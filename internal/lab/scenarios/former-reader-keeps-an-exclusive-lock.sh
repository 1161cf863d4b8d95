#!/usr/bin/env bash
# Bob holds a lock in a private directory, and is taken out of its readers and writers.
# Those who belong there must then get that lock, though his program runs on. CONTROL=1: Bob is revoked instead.
. "$(dirname "$0")/two.bash"
as alice mkdir /private && as alice rule set /private --readers alice,bob || exit 2
mount_as alice; mount_as bob
exec 9>$T/bob/private/db && flock 9 || exit 2
if [ "$CONTROL" = 1 ]; then as alice revoke bob; else as alice rule set /private --readers alice; fi >/dev/null 9>&- || exit 2
flock -w 20 $T/alice/private/db true 9>&- || { echo "20 s after Bob lost all rights there, his lock still keeps Alice out"; exit 1; }
