#!/usr/bin/env bash
# A sync changes nothing, and exits with 1, if a private directory has lost its rule, or was moved in the folder.
# Alice retires a private directory: she removes its files, its rule and then itself. Bob's sync stops, as it should. He renames his copy
# to keys.old to get it out of the way. His next sync exits with 0, and saves the private files where Carol reads them.
# CONTROL=1: Alice leaves the rule.
. "$(dirname "$0")/lib.bash"; up
as alice mkdir -p /team/keys && as alice rule set /team/keys --readers alice,bob >/dev/null 2>&1 || exit 2
echo secret | as alice put - /team/keys/release && as bob sync $T/folder /team && as alice rm /team/keys/release || exit 2
if [ -z "$CONTROL" ]; then
  as alice rule remove /team/keys >/dev/null && as alice rm /team/keys || exit 2
  as bob sync -v $T/folder /team
  [ -e $T/folder/keys/release ] || exit 0
fi
mv $T/folder/keys $T/folder/keys.old || exit 2
as bob sync -v $T/folder /team; code=$?
! as carol cat /team/keys.old/release 2>/dev/null | grep -q secret || wrong "the sync exited with $code, and Carol reads the private file"
