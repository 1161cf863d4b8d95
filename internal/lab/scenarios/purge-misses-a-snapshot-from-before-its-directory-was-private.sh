#!/usr/bin/env bash
# /d/prod.env is in a snapshot from before /d had readers of its own. Once that history has expired, `purge --yes /d/prod.env`
# still erases that version. B70. CONTROL=1: /d gets a rule with no readers of its own.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo "password=hunter2" | as bob put - /d/prod.env && as alice snapshot add v1 >/dev/null && as bob rm /d/prod.env || exit 2
readers="--readers bob"; [ -z "$CONTROL" ] || readers=
as alice rule set /d --writers bob $readers && echo "password=hunter2 port=80" | as bob put - /d/prod.env || exit 2
gone=$(as alice snapshot add probe) && as alice snapshot remove probe >/dev/null 2>&1 && as alice retention 2s >/dev/null 2>&1 || exit 2
until as alice ls --at $gone / 2>&1 | grep -q expired; do [ $SECONDS -lt 100 ] || exit 2; echo $SECONDS | as alice put - /x; sleep .5; done
as alice retention 30d >/dev/null 2>&1 && sleep 3 && as bob rm /d/prod.env || exit 2
as alice purge --yes /d/prod.env || exit 2
sleep 3
if got=$(as alice cat --at v1 /d/prod.env); then echo "BUG: purge exited 0, but the snapshot still gives that path: $got"; exit 1; fi
