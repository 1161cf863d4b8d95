#!/usr/bin/env bash
# A115, B42, B110. "get -r --at SNAPSHOT" must fetch the ordinary files, though scratch files beside them have been freed.
# The short retention stands in for the six hours that freeing takes. CONTROL=1 leaves the scratch files in the tree.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
for d in $(seq 10); do mkdir -p $T/src/d$d; for f in $(seq 30); do echo "$d $f" > $T/src/d$d/f$f; done; done
as alice mkdir -p /proj/cache && as alice rule set /proj/cache --writers everyone --scratch >/dev/null 2>&1 || exit 2
as alice put -r $T/src /proj/src && as alice put -r $T/src /proj/cache/entries || exit 2
as alice snapshot add release >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
if [ -z "${CONTROL:-}" ]; then
  as alice rm -r /proj/cache/entries || exit 2
  for i in $(seq 200); do
    as alice check --at release /proj/cache/entries/d1/f1 2>&1 | grep -q 'not kept' && break
    [ $i = 200 ] && exit 2
    echo $i | as alice put - /tick; sleep 1
  done
fi
as bob get -r --at release /proj $T/out; echo "get: exit $?"
diff -r $T/src $T/out/src >/dev/null 2>&1 && exit 0
echo "get -r of a snapshot fetched $(find $T/out/src -type f 2>/dev/null | wc -l) of its 300 ordinary files, because scratch files beside them were freed"; exit 1
