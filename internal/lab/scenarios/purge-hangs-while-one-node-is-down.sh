#!/usr/bin/env bash
# `purge` works while one node of five is down, though a large file has been purged before. B3 and B72.
# SCRATCH=1: a freed scratch file, as in any build cache, stands for the earlier purge. CONTROL=1: neither; the node is down.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 5 >/dev/null 2>&1 && as alice mkdir /d || exit 2
[ -z "$SCRATCH" -o -n "$CONTROL" ] || as alice rule set /d --writers everyone --scratch >/dev/null 2>&1 || exit 2
head -c 6M /dev/urandom | as bob put - /d/dump && as alice snapshot add s >/dev/null && as bob rm /d/dump || exit 2
if [ -n "$CONTROL" ]; then :
elif [ -z "$SCRATCH" ]; then as alice purge --yes /d/dump >/dev/null || exit 2
else # short rounds, in place of three hours
  as alice retention 2s >/dev/null 2>&1 || exit 2
  for i in $(seq 20); do echo $i | as alice put - /x; sleep .5; done
  as alice retention 30d >/dev/null 2>&1 || exit 2
  { "$FG" dev down $C && "$FG" dev up $C; } >/dev/null 2>&1 || exit 2 # empties the nodes' caches, as time would
fi
"$FG" dev fault $C kill 4 >/dev/null 2>&1 || exit 2
echo secret | as bob put - /prod.env && as bob rm /prod.env || exit 2
timeout 200 "$FG" --home $C/users/alice --timeout 95s purge --yes /prod.env >$T/out 2>&1; code=$?
[ $code = 0 ] || { echo "BUG: with one node of five down, purge exits $code: $(grep -m1 'purge /' $T/out)"; exit 1; }
