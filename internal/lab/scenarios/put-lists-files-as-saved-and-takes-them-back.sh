#!/usr/bin/env bash
# What "put -r --delete --json" lists as saved must be there, though another entry fails. CONTROL=1 leaves the trigger out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/src/z; [ -n "$CONTROL" ] || echo old >$T/src/notes
as alice put -r $T/src /t && as alice quota set --bytes 1MB /t/z || exit 2
rm -f $T/src/notes; mkdir $T/src/notes; echo one >$T/src/notes/one; head -c 2M /dev/urandom >$T/src/z/big
as alice put -r --delete --json $T/src /t >$T/out 2>$T/err && exit 2
cat $T/out $T/err
[ "$(as bob cat /t/notes/one)" = one ] && exit 0
grep -q notes $T/err && ! grep -q notes/one $T/out || { echo "notes/one is not saved, and put has not said so"; exit 1; }
