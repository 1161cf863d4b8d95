#!/usr/bin/env bash
# A mount that is stopped holds its home for as long as a guest waits on a pipe, as in cat | less, or tail -f | put -.
# So it cannot be started again, and the error says that the home is mounted. CONTROL=1: there is no guest.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
head -c 4M /dev/urandom | as alice put - /big >/dev/null || exit 2
mount_as bob; MOUNT=${PIDS##* }
mkfifo $T/pager; exec 7<>$T/pager # a pager that nobody scrolls
[ "${CONTROL:-}" = 1 ] || { "${BOB[@]}" cat /big >$T/pager 2>/dev/null & PIDS="$PIDS $!"; disown; }
sleep 1; kill $MOUNT; sleep 2
"${BOB[@]}" mount --timeout 15s $T/bob 2>$T/again.log & PIDS="$PIDS $!"; disown
for _ in $(seq 170); do mountpoint -q $T/bob && exit 0; sleep .1; done
shows "$(tail -n 1 $T/again.log)"
exit 0
