#!/usr/bin/env bash
# A file is in snapshot v1 as /draft.env, is renamed and edited, is in v2 as /prod.env, and is removed. Once that history
# has expired, `purge --yes /prod.env` still erases both versions. B70. CONTROL=1: the history does not expire.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo "password=hunter2" | as bob put - /draft.env && as alice snapshot add v1 >/dev/null || exit 2
as bob mv /draft.env /prod.env && echo "password=hunter2 port=80" | as bob put - /prod.env || exit 2
as alice snapshot add v2 >/dev/null && as bob rm /prod.env || exit 2
if [ -z "$CONTROL" ]; then
  gone=$(as alice snapshot add probe) && as alice snapshot remove probe >/dev/null 2>&1 && as alice retention 2s >/dev/null 2>&1 || exit 2
  until as alice ls --at $gone / 2>&1 | grep -q expired; do [ $SECONDS -lt 100 ] || exit 2; echo $SECONDS | as alice put - /x; sleep .5; done
  as alice retention 30d >/dev/null 2>&1 && sleep 3 || exit 2
fi
as alice purge --yes /prod.env || exit 2
sleep 3
if got=$(as carol cat --at v1 /draft.env 2>/dev/null); then echo "BUG: purge exited 0, but snapshot v1 still gives the same file: $got"; exit 1; fi
