#!/usr/bin/env bash
# A sync changes nothing, and exits with 1, if a file was moved out of a private directory.
# Alice adds a line to a private file and moves it out, between two syncs. The sync exits with 0, and Bob reads all of it.
# CONTROL=1: she does not edit it. VARIANT=touch, or VARIANT=subdirectory, runs those cases.
. "$(dirname "$0")/lib.bash"; up
as alice mkdir -p /team/keys/prod && as alice rule set /team/keys --readers alice >/dev/null 2>&1 || exit 2
echo secret | as alice put - /team/keys/prod/release && as alice sync $T/folder /team || exit 2
as bob cat /team/keys/prod/release >/dev/null 2>&1 && exit 2
if [ -n "$CONTROL" ]; then :
elif [ "${VARIANT:-}" = touch ]; then touch $T/folder/keys/prod/release
else echo "# a comment" >>$T/folder/keys/prod/release; fi
if [ "${VARIANT:-}" = subdirectory ]; then mv $T/folder/keys/prod $T/folder/
else mkdir $T/folder/prod && mv $T/folder/keys/prod/release $T/folder/prod/; fi
as alice sync -v $T/folder /team; code=$?
! as bob cat /team/prod/release 2>/dev/null | grep -q secret || wrong "the sync exited with $code, and Bob reads the file that was moved out of the private directory"
