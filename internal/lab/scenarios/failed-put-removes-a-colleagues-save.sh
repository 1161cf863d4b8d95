#!/usr/bin/env bash
# "put -r --delete" has put a directory in a file's place, and fails. What a colleague has saved there must stay.
# CONTROL=1 leaves the trigger out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/src/z; [ -n "$CONTROL" ] || echo old >$T/src/notes
as alice put -r $T/src /t && as alice quota set --bytes 1MB /t/z && as bob ls /t >/dev/null || exit 2
rm -f $T/src/notes; mkdir $T/src/notes; echo one >$T/src/notes/one; head -c 60M /dev/urandom >$T/src/z/big; echo colleague >$T/new
"$FG" --home $C/users/alice put -r --delete $T/src /t & p=$!; PIDS=$p
while kill -STOP $p || exit 2; ! as bob cat /t/notes/one >/dev/null 2>&1; do kill -CONT $p; sleep .005; done
as bob put $T/new /t/notes/one || exit 2
kill -CONT $p; wait $p && exit 2
[ "$(as bob cat /t/notes/one)" = colleague ] || { echo "the failed put has removed a colleague's confirmed save"; exit 1; }
