#!/usr/bin/env bash
# "put -r --delete" refuses "." as its target, and all other commands refuse "..". So ".." must not mean the whole file system.
# CONTROL=1 gives "." instead.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/src; echo mine >$T/src/a; echo work | as bob put - /project/work || exit 2
target=..; [ -z "$CONTROL" ] || target=.
as alice put -r --delete $T/src $target; code=$?
[ "$(as bob cat /project/work)" = work ] || { echo "put --delete to $target exited with $code, and has emptied the file system"; exit 1; }
