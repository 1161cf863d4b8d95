#!/usr/bin/env bash
# All that is kept can be read. A token lasts up to a year, and history is kept for 30 days (here, for 3 s).
# Once the epoch in which the token was made has expired, a job's `log -r` prints nothing and fails with "expired", though the change is seconds old.
# CONTROL=1 makes the token after the old history has expired.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /ci && as alice retention 3s 2>/dev/null || exit 2
token=$(as bob token create --unattended /ci 2>/dev/null) || exit 2
horizon() { as alice retention | awk '/^horizon/ { print $2 }'; }
echo old | as bob put - /ci/old && made=$(as bob log /ci/old 2>/dev/null | awk '{ print $1; exit }') || exit 2
until [ "$(horizon)" -gt $made ]; do
  [ $SECONDS -lt 90 ] || exit 2
  for u in alice bob; do date | as $u put - /$u || exit 2; done; sleep .5
done
as alice retention 1h 2>/dev/null || exit 2
[ -z "$CONTROL" ] || token=$(as bob token create --unattended /ci 2>/dev/null) || exit 2
echo new | as bob put - /ci/new && as bob log -r /ci 2>/dev/null | grep -q /ci/new || exit 2
FORKGUARD_TOKEN=$token "$FG" --home $T/job log -r /ci >$T/log; code=$?
cat $T/log; [ $code = 0 ] && grep -q /ci/new $T/log
