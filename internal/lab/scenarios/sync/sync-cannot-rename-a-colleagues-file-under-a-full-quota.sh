#!/usr/bin/env bash
# Renaming a file syncs even under a full quota.
# Bob's own quota has no room for a file that Alice made. He renames it in his folder, and every sync fails with "quota exceeded".
# "forkguard mv" renames it.
# CONTROL=1: Bob made the file, and his quota is just as full.
. "$(dirname "$0")/lib.bash"; up
head -c 100000 /dev/urandom | as $([ -n "$CONTROL" ] && echo bob || echo alice) put - /team/report || exit 2
echo mine | as bob put - /team/notes && as bob sync $T/folder /team && as alice quota set --bytes 5 bob >/dev/null || exit 2
mv $T/folder/report $T/folder/report-final
as bob sync -v $T/folder /team || as bob sync -v $T/folder /team
as bob stat /team/report-final >/dev/null 2>&1 || wrong "two syncs have not renamed the file"
