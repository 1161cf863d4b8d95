#!/usr/bin/env bash
# `purge` of a version that is still kept fails as "expired" (exit 1), and erases nothing, if a round of garbage collection
# moves the horizon during its search. A search reads all history and the whole tree, so one that outlasts a round cannot
# succeed. Breaks B70. Cause: searchEarlier (client/purgeshared.go) walks the state at the horizon that the search
# began with, and nothing tries again. Rounds are a second apart here. CONTROL=1: the usual retention, so none comes.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/tree/d{1..1500}/sub && as bob put -r $T/tree /tree >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || as alice retention 2s >/dev/null 2>&1 || exit 2
for ((i = 1; SECONDS < 60; i++)); do
  echo secret$i | as bob put - /leak$i 2>/dev/null && as alice snapshot add s >/dev/null 2>&1 && as bob rm /leak$i 2>/dev/null || exit 2
  if ! as alice purge --yes /leak$i >$T/out 2>&1; then
    grep -q 'purge /.*expired' $T/out && [ "$(as bob cat --at s /leak$i)" = secret$i ] || { cat $T/out; exit 2; }
    echo "BUG: the secret is still readable, but purge number $i says: $(grep 'purge /' $T/out)"; exit 1
  fi
  as alice snapshot remove s >/dev/null 2>&1 || exit 2
done
echo "$((i - 1)) purges worked"
