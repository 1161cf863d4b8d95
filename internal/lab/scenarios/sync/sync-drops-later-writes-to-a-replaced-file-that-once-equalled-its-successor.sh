#!/usr/bin/env bash
# Writes to a file that a sync has replaced come back as a conflict, for a week on Linux.
# A program of Bob's keeps a log open. Alice empties that log, and his sync replaces it. The program then empties its log too, and a
# sync passes. All that the program writes from then on is in no file anywhere, and no sync says so.
# CONTROL=1: the program does not empty its log.
. "$(dirname "$0")/lib.bash"; up
mkdir $T/folder && echo started >$T/folder/app.log && as bob sync $T/folder /team || exit 2
exec 7>>$T/folder/app.log
as alice put - /team/app.log </dev/null 7>&- && as bob sync -v $T/folder /team 7>&- || exit 2
[ -n "$CONTROL" ] || python3 -c 'import os; os.ftruncate(7, 0)' || exit 2
as bob sync -v $T/folder /team 7>&- || exit 2
echo precious >&7 || exit 2
exec 7>&-
as bob sync -v $T/folder /team; code=$?
grep -rq precious $T/folder || wrong "the program's line is nowhere in the folder or its corner, and the sync exited with $code"
