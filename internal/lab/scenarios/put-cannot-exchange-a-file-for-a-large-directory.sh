#!/usr/bin/env bash
# Under a quota with no room for both, a directory of 4,100 entries is to replace a file. See journal/bugs/a-transfer-deleted-before-it-had-copied.md.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/q || exit 2
fill() { mkdir $T/q/$1 && (cd $T/q/$1 && seq 4100 | xargs touch) && echo text >$T/q/$2; }
fill one other && as alice put -r $T/q /q && as alice quota set --files 4102 /q || exit 2
rm -r $T/q/*; fill other one || exit 2
as alice put -r --delete $T/q /q 2>$T/said || shows "$(tail -n 1 $T/said)"
