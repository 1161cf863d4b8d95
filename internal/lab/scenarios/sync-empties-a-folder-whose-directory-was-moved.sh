#!/usr/bin/env bash
# Alice moves a directory that Bob syncs, and then a put of Carol's makes the old name again. Bob's sync must delete nothing.
# CONTROL=1: nobody makes it again.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/folder && echo text >$T/folder/plan && as bob sync $T/folder /team && as alice mv /team /moved || exit 2
[ -n "${CONTROL:-}" ] || echo passed | as carol put - /team/build.log || exit 2
as bob sync -v $T/folder /team
[ -f $T/folder/plan ]
