#!/bin/bash
# A52, A172. "web", or with WATCH=1 "watch", must go on after a directory's protection is removed. CONTROL=1: it stays.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir /k && as alice rule set /k --writers alice --protected || exit 2
echo x | as alice put - /k/sub/f || exit 2
"$FG" --home $C/users/bob $([ -n "$WATCH" ] && echo watch / || echo web) >$T/said 2>&1 & PIDS=$!; disown
for _ in $(seq 100); do [ -s $T/said ] && break; sleep .1; done
kill -STOP $PIDS; as alice rm /k/sub/f && { [ "$CONTROL" = 1 ] || as alice rule remove /k; } || exit 2; kill -CONT $PIDS
if [ -n "$WATCH" ]; then
  for _ in $(seq 50); do grep -q /k/ $T/said && exit 0; sleep .1; done; tail -1 $T/said; exit 1
fi
as bob ls / >/dev/null && curl -sf $(cat $T/said) >$T/page || exit 2
grep 'cannot work' $T/page || exit 0
exit 1
