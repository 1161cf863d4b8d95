#!/usr/bin/env bash
# Under a quota with no room for both, a file must be able to replace a directory of 4,100 entries. CONTROL=1: it has 4,000.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
count=4100; [ -z "$CONTROL" ] || count=4000
mkdir -p $T/q/model; head -c 600K /dev/urandom >$T/q/model/part; (cd $T/q/model && seq $count | xargs touch)
as alice put -r $T/q /q && as alice quota set --bytes 1MB /q || exit 2
rm -r $T/q/model; head -c 600K /dev/urandom >$T/q/model
as alice put -rv --delete $T/q /q >$T/list || { echo "a tree that fits its quota cannot be put"; exit 1; }
as alice cat /q/model | cmp - $T/q/model || exit 1
[ $(grep -c ^delete $T/list) = $((count + 2)) ] || { echo "not every deletion is listed"; exit 1; }
