#!/usr/bin/env bash
# A sync changes nothing, and exits with 1, if a private directory was moved in the folder.
# Alice has synced a private directory, and now excludes it by its path, to keep its files from being sent. She later renames its parent. The
# pattern no longer matches, and the sync saves the private files where Bob reads them. The record still names the directory as private.
# CONTROL=1: she excludes nothing.
. "$(dirname "$0")/lib.bash"; up
as alice mkdir -p /team/app/keys && as alice rule set /team/app/keys --readers alice >/dev/null 2>&1 || exit 2
echo secret | as alice put - /team/app/keys/release && as alice sync $T/folder /team || exit 2
exclusion="--exclude /app/keys"; [ -z "$CONTROL" ] || exclusion=
as alice sync $exclusion $T/folder /team && mv $T/folder/app $T/folder/app2 || exit 2
as alice sync -v $exclusion $T/folder /team; code=$?
! as bob cat /team/app2/keys/release 2>/dev/null | grep -q secret || wrong "the sync exited with $code, and Bob reads the private file"
