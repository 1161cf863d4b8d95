#!/usr/bin/env bash
# In her synced folder, Alice edits the file of a private directory, moves that aside and makes a new one of its name. Bob must not get the file.
# CONTROL=1: she does not edit it.
. "$(dirname "$0")/two.bash"
as alice mkdir -p /team/keys && as alice rule set /team/keys --readers alice >/dev/null || exit 2
echo secret | as alice put - /team/keys/release && as alice sync $T/folder /team || exit 2
[ -n "$CONTROL" ] || { echo more >>$T/folder/keys/release; mkdir $T/folder/keys/new; }
mv $T/folder/keys $T/folder/keys.old; mkdir $T/folder/keys
as alice sync $T/folder /team
! as bob cat /team/keys.old/release 2>/dev/null | grep -q secret || { echo "Bob reads the private file"; exit 1; }
