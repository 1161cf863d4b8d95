#!/usr/bin/env bash
# A mount is in a PID namespace, and cannot see the programs that use a bind mount of one file. One of them keeps it
# open, and another machine saves it. That descriptor must keep its version, so an open through the bind mount
# must fail, and not show the old one. Once the descriptor is closed, it must show the newest version.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo "a=1 b=1" | as bob put - /conf || exit 2
mkdir $T/alice; touch $T/conf; MOUNTS="$T/conf $T/alice"
unshare -pf --kill-child "$FG" --home $C/users/alice mount $T/alice 2>$T/log & PIDS=$!; disown
for _ in $(seq 600); do mountpoint -q $T/alice && break; sleep .1; done
mount --bind $T/alice/conf $T/conf && exec 3<$T/conf || exit 2
echo "a=1 b=2 c=2" | as bob put - /conf || exit 2
cat $T/conf && exit 1
[ "$(cat <&3)" = "a=1 b=1" ] && [ "$(as bob cat /conf)" = "a=1 b=2 c=2" ] || exit 1
exec 3<&-
[ "$(cat $T/conf)" = "a=1 b=2 c=2" ] || { echo "BUG: the file shows '$(cat $T/conf)'"; exit 1; }
