#!/usr/bin/env bash
# In her synced folder, Alice moves a private directory aside and makes a new one of its name. Bob must not get its files.
# CONTROL=1: she makes no new one.
. "$(dirname "$0")/two.bash"
as alice mkdir -p /team/keys && as alice rule set /team/keys --readers alice >/dev/null || exit 2
echo secret | as alice put - /team/keys/release && as alice sync $T/folder /team || exit 2
mv $T/folder/keys $T/folder/keys.old
[ -n "$CONTROL" ] || mkdir $T/folder/keys
as alice sync $T/folder /team
! as bob cat /team/keys.old/release 2>/dev/null | grep -q secret || { echo "Bob reads the private file"; exit 1; }
