#!/usr/bin/env bash
# `purge` works though rounds of garbage collection, a second apart here, move the horizon during its search. B70.
# CONTROL=1: the usual retention, so none comes.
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
