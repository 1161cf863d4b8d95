#!/usr/bin/env bash
# A sync changes nothing, and exits with 1, if something was moved out of a private directory.
# Alice moves a subdirectory that holds only symlinks out of one. The sync exits with 0, and Bob reads their names and targets.
# CONTROL=1: the subdirectory also holds a file.
. "$(dirname "$0")/lib.bash"; up
as alice mkdir -p /team/deals/current && as alice rule set /team/deals --readers alice >/dev/null 2>&1 || exit 2
as alice ln -s ../buy-initech-for-40m /team/deals/current/next || exit 2
[ -z "$CONTROL" ] || echo notes | as alice put - /team/deals/current/notes || exit 2
as alice sync $T/folder /team && mv $T/folder/deals/current $T/folder/ || exit 2
as alice sync -v $T/folder /team; code=$?
! as bob ls -l /team/current 2>/dev/null | grep initech || wrong "the sync exited with $code, and Bob reads the private symlink"
