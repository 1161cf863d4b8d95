#!/usr/bin/env bash
# A snapshot that is older than the horizon holds /s/key, from when /s had readers of its own. The rule has been removed since.
# "purge --yes /s/key" still erases that version. B70. CONTROL=1: the rule stays.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /s && as alice rule set /s --readers alice,bob && echo hunter2 | as alice put - /s/key || exit 2
as alice snapshot add old >/dev/null && as alice rm /s/key || exit 2
[ -n "$CONTROL" ] || as alice rule remove /s || exit 2
epoch=$(as alice check | grep -oP 'epoch \K\d+'); as alice retention 2s 2>/dev/null || exit 2
until [ $(as alice retention | awk '/^horizon/ { print $2 }') -gt $epoch ]; do
  echo | as alice put - /tick && [ $SECONDS -lt 100 ] || exit 2; sleep .3
done
as alice retention 30d && echo hunter2 | as alice put - /s/key && as alice rm /s/key || exit 2
as alice purge --yes /s/key || exit 2
[ "$(as bob cat --at old /s/key)" = hunter2 ] || exit 0
echo "the purge succeeded, and the snapshot still has the secret"; exit 1
