#!/bin/bash
# put and put -r must leave a regular file where a mount had made a FIFO, even an empty one.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as bob
mkdir $T/src $T/bob/tree && echo hello >$T/src/full && : >$T/src/empty || exit 2
mkfifo $T/bob/{,tree/}{full,empty} || exit 2
as alice put -r $T/src /tree && as alice put $T/src/full /full && as alice put $T/src/empty /empty || exit 2
for f in $T/bob/{,tree/}{full,empty}; do
  [ -f $f ] && cmp $f $T/src/${f##*/} || { ls -l $f; exit 1; }
done
