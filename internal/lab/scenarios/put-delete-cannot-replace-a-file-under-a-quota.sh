#!/usr/bin/env bash
# /q has a quota of 1 MB, and a file of 600 KB. Locally it moves from "model" to "model/part". "put -r --delete" must change nothing
# while its result would not fit, and succeed once it does. So it must under a quota of files. CONTROL=1: the quota is 2 MB.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
quota=1MB; [ -z "$CONTROL" ] || quota=2MB
mkdir $T/q; head -c 600K /dev/urandom >$T/q/model
as alice put -r $T/q /q && as alice quota set --bytes $quota /q || exit 2
mv $T/q/model $T/part; mkdir $T/q/model; mv $T/part $T/q/model
if [ -z "$CONTROL" ]; then
  head -c 600K /dev/urandom >$T/q/model/more
  ! as alice put -r --delete $T/q /q && as alice cat /q/model | cmp - $T/q/model/part || { echo "the old file has not stayed"; exit 1; }
  rm $T/q/model/more
fi
as alice put -r --delete $T/q /q || { echo "a tree that fits its quota cannot be put"; exit 1; }
as alice get -r /q $T/got && diff -r $T/q $T/got && [ "$(as alice ls /q | wc -l)" = 1 ] || exit 1

mkdir $T/few; echo a >$T/few/a
as alice put -r $T/few /few && as alice quota set --files 2 /few || exit 2
echo b | as alice put - /few/b && rm $T/few/a && mkdir $T/few/a $T/few/b || exit 2
as alice put -r --delete $T/few /few || { echo "two directories cannot replace two files"; exit 1; }
as alice get -r /few $T/got-few && diff -r $T/few $T/got-few || exit 1
