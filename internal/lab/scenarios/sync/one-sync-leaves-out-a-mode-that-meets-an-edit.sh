#!/usr/bin/env bash
# After a sync, an edit on one side and a new mode on the other both apply.
# Bob runs chmod +x while Alice edits the saved file. His sync exits with 0, and "complete": true, but has not sent the mode.
# Only a second sync does.
# CONTROL=1: Alice does not edit.
. "$(dirname "$0")/lib.bash"; up
mkdir $T/folder && echo old >$T/folder/run.sh && as bob sync $T/folder /team || exit 2
chmod +x $T/folder/run.sh
[ -n "$CONTROL" ] || echo new | as alice put - /team/run.sh || exit 2
as bob sync -v $T/folder /team || exit 2
as alice ls -l /team/run.sh | grep -q '^-rwxr-xr-x' || wrong "the sync exited with 0, and the saved file is" $(as alice ls -l /team/run.sh)
