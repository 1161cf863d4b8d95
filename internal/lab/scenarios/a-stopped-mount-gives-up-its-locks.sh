#!/usr/bin/env bash
# A mount that is stopped while a program holds a lock stays for its guests, and keeps that lock although it is unmounted
# and the holder has exited. Other machines wait for as long as any guest runs. CONTROL=1: there is no guest.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
head -c 4M /dev/urandom | as alice put - /big >/dev/null || exit 2
as alice put /dev/null /lock >/dev/null || exit 2
mount_as bob; MOUNT=${PIDS##* }
mount_as carol
mkfifo $T/pager; exec 7<>$T/pager # a pager that nobody scrolls
[ "${CONTROL:-}" = 1 ] || { "${BOB[@]}" cat /big >$T/pager 2>/dev/null & PIDS="$PIDS $!"; disown; }
flock $T/bob/lock sleep 3 & HOLDER=$!
sleep 1.5; kill $MOUNT; wait $HOLDER
mountpoint -q $T/bob && exit 2
timeout 20 flock $T/carol/lock true || shows "20 s after the holder exited and its mount was unmounted, another machine still cannot take the lock"
exit 0
