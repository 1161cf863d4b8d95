#!/usr/bin/env bash
# Renaming a file syncs even under a full quota.
# A saved file has two names, and fills its directory's quota. Bob renames one of them in his folder, and every sync fails with "quota exceeded".
# CONTROL=1: the file has one name.
. "$(dirname "$0")/lib.bash"; up
head -c 900 /dev/urandom | as bob put - /team/tool || exit 2
[ -n "$CONTROL" ] || as bob ln /team/tool /team/alias || exit 2
as bob sync $T/folder /team && as alice quota set --bytes 1000 /team >/dev/null && mv $T/folder/tool $T/folder/tool2 || exit 2
as bob sync -v $T/folder /team || as bob sync -v $T/folder /team
as bob stat /team/tool2 >/dev/null 2>&1 || wrong "two syncs have not renamed the file"
