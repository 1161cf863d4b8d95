#!/usr/bin/env bash
# A watch is suspended while changes come. When the mount of its home is stopped, that never exits, and the gateway that it has
# sent on answers nothing until the watch goes on. CONTROL=1: the watch is not suspended.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
mount_as bob; MOUNT=${PIDS##* }
"${BOB[@]}" gateway / --write >$T/url 2>$T/gateway.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done; URL=$(<$T/url); [ -n "$URL" ] || exit 2
"${BOB[@]}" watch / >/dev/null 2>&1 & WATCH=$!; PIDS="$PIDS $!"; disown
sleep 1; [ "${CONTROL:-}" = 1 ] || kill -STOP $WATCH
mkdir $T/many; for i in $(seq 3000); do printf -v name %0100d $i; : >$T/many/$name; done
as alice put -r $T/many /many >/dev/null || exit 2
sleep 3; kill $MOUNT; sleep 1
curl -sf -m 25 -o /dev/null $URL/f || shows "the gateway has answered nothing for 25 s since the mount was stopped"
exit 0
