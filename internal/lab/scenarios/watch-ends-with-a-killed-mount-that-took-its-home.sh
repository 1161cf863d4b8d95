#!/usr/bin/env bash
# "watch" runs first. A mount takes its home, and is killed. The watch must go on. CONTROL=1 stops the mount with SIGTERM.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir /d || exit 2
await() { for _ in $(seq 1200); do "$@" && return; sleep .1; done; return 1; }
"$FG" --home $C/users/alice watch /d >$T/out 2>$T/err & PIDS="$PIDS $!"; disown
await grep -qs watching $T/err || exit 2
mount_as alice; as bob mkdir /d/first && await grep -q /d/first $T/out || exit 2
if [ "$CONTROL" = 1 ]; then kill ${PIDS##* }; else kill -9 ${PIDS##* }; fi
as bob mkdir /d/second || exit 2
await grep -q /d/second $T/out || { cat $T/err; exit 1; }
