#!/usr/bin/env bash
# A sync changes nothing, and exits with 1, if a file was moved out of a private directory. The one stated exception is a record that is
# damaged or another device's.
# Alice's home is restored from a backup. She has moved a private file out under a new name, unchanged. Her record is whole and has the file's
# inode, size and time, but the sync publishes it. The first sync after "recover" takes the same way.
# CONTROL=1: the home is not restored.
. "$(dirname "$0")/lib.bash"; up
as alice mkdir -p /team/keys && as alice rule set /team/keys --readers alice >/dev/null 2>&1 && cp -a $C/users/alice $T/backup || exit 2
echo secret | as alice put - /team/keys/release && as alice sync $T/folder /team || exit 2
mv $T/folder/keys/release $T/folder/release.old
[ -n "$CONTROL" ] || { rm -r $C/users/alice && mv $T/backup $C/users/alice; } || exit 2
as alice sync -v $T/folder /team; code=$?
! as bob cat /team/release.old 2>/dev/null | grep -q secret || wrong "the sync exited with $code, and Bob reads the file that was moved out of the private directory"
