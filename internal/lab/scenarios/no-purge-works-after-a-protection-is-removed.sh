#!/usr/bin/env bash
# "purge" works though the horizon, or a snapshot behind it, has a directory whose protection has been removed since. B70 and B72.
# The short retention stands in for 30 days. CONTROL=1 leaves the protection on.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /keys && as alice rule set /keys --writers alice --protected || exit 2
echo key | as alice put - /keys/release && as alice snapshot add v1 >/dev/null && echo 0 | as alice put - /tick || exit 2
later=$(as alice log -n 1 /tick | cut -d' ' -f1) && as alice retention 4s >/dev/null 2>&1 || exit 2
for i in $(seq 200); do
  as alice ls --at $later / 2>&1 | grep -q expired && break
  [ $i = 200 ] && exit 2
  echo $i | as alice put - /tick; sleep 1
done
as alice retention 30d >/dev/null 2>&1 && sleep 15 || exit 2 # for the horizon to come to rest
[ -n "${CONTROL:-}" ] || as alice rule remove /keys || exit 0
echo leaked | as alice put - /src/prod.env && as alice rm /src/prod.env || exit 2
as alice purge --yes /src/prod.env && exit 0
echo "/src/prod.env cannot be purged, because /keys is no longer protected"; exit 1
