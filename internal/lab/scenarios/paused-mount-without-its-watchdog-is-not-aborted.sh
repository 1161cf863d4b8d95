#!/bin/bash
# A mount loses its watchdog, and is paused while commands wait for it, one of them in another container. It must work afterwards.
# See journal/bugs/a-killed-mount-hangs-on-its-own-guest.md.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo text >$T/src && as bob put $T/src /src >/dev/null 2>&1 || exit 2
mount_as alice; MOUNT=${PIDS##* }
as alice get /src $T/alice/copy >/dev/null 2>&1 || exit 2
kill -9 $(grep -ls "^PPid:\s*$MOUNT\$" /proc/[0-9]*/status | cut -d/ -f3) && kill -STOP $MOUNT || exit 2
timeout -s KILL 5 "$FG" --home $C/users/alice stat /src & NEAR=$!
timeout -s KILL 5 unshare --pid --kill-child --mount-proc "$FG" --home $C/users/alice stat /src
wait $NEAR
kill -CONT $MOUNT
cmp $T/src $T/alice/copy || { echo "the paused mount was taken for a killed one"; exit 1; }
