#!/usr/bin/env bash
# A mount cannot start while a watch of the same account runs in another group, as after newgrp. The watch makes no files,
# and the error says that the home is mounted. CONTROL=1: both have one group.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
GROUP=50; [ "${CONTROL:-}" != 1 ] || GROUP=$(id -g)
setpriv --regid $GROUP --clear-groups "${BOB[@]}" watch / >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
sleep 1; mkdir $T/bob; MOUNTS=$T/bob
"${BOB[@]}" mount --timeout 5s $T/bob 2>$T/mount.log & PIDS="$PIDS $!"; disown
for _ in $(seq 70); do mountpoint -q $T/bob && exit 0; sleep .1; done
shows "$(tail -n 1 $T/mount.log)"
exit 0
