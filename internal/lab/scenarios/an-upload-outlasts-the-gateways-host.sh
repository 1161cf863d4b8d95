#!/usr/bin/env bash
# An upload through a gateway is cut off when the mount of its home is stopped, though the gateway goes on.
# CONTROL=1: the mount is not stopped.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
mount_as bob; MOUNT=${PIDS##* }
"${BOB[@]}" gateway / --write >$T/url 2>$T/gateway.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done; URL=$(<$T/url); [ -n "$URL" ] || exit 2
head -c 4M /dev/urandom >$T/up
curl -sf -m 60 --limit-rate 1M -T $T/up $URL/up & CURL=$!
sleep 1.5; [ "${CONTROL:-}" = 1 ] || kill $MOUNT
wait $CURL || shows "curl exited with $?"
exit 0
