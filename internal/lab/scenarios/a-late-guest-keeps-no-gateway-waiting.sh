#!/usr/bin/env bash
# A stopped mount waits for one guest, and meanwhile admits another that takes long. When the first ends, the gateway is sent on,
# but the home stays held for the second. The gateway answers nothing meanwhile. CONTROL=1: the second comes before the signal.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
head -c 4M /dev/urandom | as alice put - /big >/dev/null || exit 2
mount_as bob; MOUNT=${PIDS##* }
"${BOB[@]}" gateway / --write >$T/url 2>$T/gateway.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done; URL=$(<$T/url); [ -n "$URL" ] || exit 2
mkfifo $T/pager; exec 7<>$T/pager # a pager that nobody scrolls
second() { "${BOB[@]}" cat /big >$T/pager 2>/dev/null & PIDS="$PIDS $!"; disown; }
"${BOB[@]}" cat /big 2>/dev/null | { sleep 5; cat >/dev/null; } & FIRST=$!
[ "${CONTROL:-}" != 1 ] || second
sleep 1.5; kill $MOUNT; sleep 1
[ "${CONTROL:-}" = 1 ] || second
wait $FIRST; sleep 1
curl -sf -m 20 -o /dev/null $URL/f || shows "the gateway has answered nothing for 20 s"
exit 0
