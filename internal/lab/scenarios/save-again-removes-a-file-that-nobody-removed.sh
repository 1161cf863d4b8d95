#!/usr/bin/env bash
# After the backup, Bob renames /release to /release-1, and starts a new /release/app. Carol removes that new draft. After a restore,
# Carol's "recover --save-again" removes the old /release/app in its place, and Bob's then renames the emptied directory. Both exit
# with 0 and say that all was saved again. A file that both the backup and the lost history had is gone, and only "log" has it.
# Breaks B64 (nobody's work is destroyed, in any order). Cause: resaver.alter (client/repeat.go) removes a version from before the
# split even if followsOthers says that a colleague had changed names first, and renameDir does not bring back what has left
# the directory, as copyInstead does for a file. CONTROL=1: Bob recovers first.
# Open bug: expected to fail.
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
