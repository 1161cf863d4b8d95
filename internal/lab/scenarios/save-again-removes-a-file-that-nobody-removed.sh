#!/usr/bin/env bash
# B64. After the backup, Bob renames /release, and starts a new /release/app, which Carol removes. After a restore, her
# "recover --save-again" must not remove the old /release/app in its place. CONTROL=1: Bob recovers first.
. "$(dirname "$0")/restored.bash"
echo "version 1" | as bob put - /release/app && as carol ls / >/dev/null || exit 2
node backup
as bob mv /release /release-1 && echo draft | as bob put - /release/app || exit 2
[ "$(as carol cat /release/app)" = draft ] && as carol rm /release/app || exit 2
restore_and_resume
users="carol bob"
[ -z "$CONTROL" ] || users="bob carol"
for user in $users; do as $user recover --save-again; codes="$codes $?"; done
as alice get -r / $T/all || exit 2
grep -r "version 1" $T/all && exit 0
echo "the recoveries exited with$codes, and version 1 is under no name; the tree holds: $(cd $T/all; find . -mindepth 1 | xargs)"; exit 1
