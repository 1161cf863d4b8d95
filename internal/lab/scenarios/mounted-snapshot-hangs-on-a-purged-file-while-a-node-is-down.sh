#!/usr/bin/env bash
# A snapshot is mounted, one of three nodes is down, and a file of the snapshot is purged. Reading it on the idle mount
# ends, though that has not heard of the purge. B71. CONTROL=1: all nodes are up.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
head -c 300000 /dev/urandom | as alice put - /leak && as alice snapshot add old >/dev/null && as alice rm /leak || exit 2
mount_as bob --at old; ls $T/bob >/dev/null || exit 2
sleep 12 # for the mount to go idle
[ -n "$CONTROL" ] || "$FG" dev fault $C kill 2 || exit 2
as alice purge --yes /leak >/dev/null 2>&1 || exit 2
sleep 2
timeout 30 cat $T/bob/leak >/dev/null
[ $? = 124 ] || exit 0
echo "the read has waited for 30 s"; exit 1
