#!/usr/bin/env bash
# A98. A "put" gets no answer in an outage, and a colleague then renames its directory. The next command sends it again, and must say
# that it was refused. CONTROL=1: nobody renames anything.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /src && echo old | as alice put - /src/f || exit 2
"$FG" dev down $C >/dev/null 2>&1
echo new | as alice --timeout 4s put - /src/f 2>$T/put; cat $T/put
grep -q 'may still apply' $T/put || exit 2
"$FG" dev up $C >/dev/null 2>&1 || exit 2
file=/src/f
if [ -z "$CONTROL" ]; then as bob mv /src /lib || exit 2; file=/lib/f; fi
for _ in 1 2 3; do as alice ls / >/dev/null 2>>$T/next; done
now=$(as carol cat $file) || exit 2
echo "the file holds: $now; the next commands said: $(cat $T/next)"
[ -s $T/next ] && exit 0
echo "the unanswered save was dropped, and no later command said how it ended"; exit 1
