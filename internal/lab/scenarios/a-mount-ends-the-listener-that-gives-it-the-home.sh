#!/usr/bin/env bash
# "listen" runs on a home whose settings name the same address. The home is mounted and unmounted. The listener must still answer.
# CONTROL=1: there is no such setting. KILL=1: nor is there, and the mount is killed.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -nm bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
soon() { local end=$((SECONDS + 120)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
start() { "$FG" --home $C/users/alice "$@" 2>$T/$1.err & PIDS="$PIDS $!"; }
ip link set lo up && "$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/m || exit 2; MOUNTS=$T/m
[ -n "$CONTROL$KILL" ] || as alice settings listen 127.0.0.1:7070 || exit 2
start listen 127.0.0.1:7070; disown; soon grep -qs 'swapping notes' $T/listen.err || exit 2
start mount $T/m; mount=$!
has_moved() { mountpoint -q $T/m || ! kill -0 $mount 2>/dev/null; }
soon has_moved; sleep 1 # in which the listener mostly joins it
kill ${KILL:+-9} $mount 2>/dev/null; wait $mount
soon as bob compare 127.0.0.1:7070 2>/dev/null && exit 0
cat $T/listen.err; echo "BUG: the listener has ended"; exit 1
