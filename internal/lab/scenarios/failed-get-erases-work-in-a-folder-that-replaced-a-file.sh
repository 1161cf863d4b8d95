#!/usr/bin/env bash
# "get -r --delete" has put a folder in a file's place, and is interrupted. What the user has written there must stay.
# CONTROL=1 leaves the trigger out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/src/notes $T/local; echo one >$T/src/notes/one; head -c 60M /dev/urandom >$T/src/zbig
as alice put -r $T/src /t || exit 2
[ -n "$CONTROL" ] || echo old >$T/local/notes
"$FG" --home $C/users/bob get -r --delete --exclude '*.mine' /t $T/local & p=$!; PIDS=$p
until [ -d $T/local/notes ]; do kill -0 $p || exit 2; done
kill -STOP $p; [ ! -e $T/local/zbig ] || exit 2
echo "my only copy" >$T/local/notes/draft.mine || exit 2
kill -TERM $p; kill -CONT $p; wait $p && exit 2
[ -e $T/local/notes/draft.mine ] || { echo "the interrupted get has erased a file that it never made, and that is excluded"; exit 1; }
