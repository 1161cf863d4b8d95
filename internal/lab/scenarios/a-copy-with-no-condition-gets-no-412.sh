#!/usr/bin/env bash
# COPY and MOVE with no condition get 412 when their destination is made and deleted again while they run, though
# spec/http.md says that a request which loses a race is judged again. CONTROL=1: nobody deletes.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
"${BOB[@]}" gateway / --write >$T/url 2>$T/gateway.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done; URL=$(<$T/url); [ -n "$URL" ] || exit 2
as alice mkdir /d || exit 2
END=$((SECONDS + 12)) LOOPS=
loop() { while [ $SECONDS -lt $END ]; do curl -s -o /dev/null -w '%{http_code}\n' "$@"; done; }
for i in 1 2 3 4; do
  loop -X COPY -H "Destination: $URL/d/x" $URL/f >>$T/copies & LOOPS="$LOOPS $!"
  loop -X PUT -d x $URL/d/x >/dev/null & LOOPS="$LOOPS $!"
  [ "${CONTROL:-}" = 1 ] || { loop -X DELETE $URL/d/x >/dev/null & LOOPS="$LOOPS $!"; }
done
wait $LOOPS
grep -q 20 $T/copies || exit 2
! grep -q 412 $T/copies || shows "$(grep -c 412 $T/copies) of $(wc -l <$T/copies) copies got 412"
exit 0
