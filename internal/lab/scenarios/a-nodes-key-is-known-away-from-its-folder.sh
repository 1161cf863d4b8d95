#!/bin/bash
# A node's key is 64 bare digits. put must not save it, nor get replace it, wherever it is kept. A checksum looks the same, and is saved.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/safe; cp $C/nodes/0/key $T/safe/node0; sha256sum </dev/null | cut -c-64 >$T/safe/sum
as alice put -r $T/safe /safe && exit 1
cat $T/safe/node0 | as alice put - /safe/piped && exit 1
[ "$(as bob ls /safe)" = sum ] || exit 1
as alice get /safe/sum $T/safe/node0 && exit 1
cmp $T/safe/node0 $C/nodes/0/key || exit 1
