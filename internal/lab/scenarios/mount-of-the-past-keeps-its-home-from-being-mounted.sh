#!/bin/bash
# "mount --at" runs first. The present must still be mountable on that home. See journal/bugs/a-watch-keeps-its-home-from-being-mounted.md.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice snapshot add old >/dev/null && mkdir $T/m || exit 2; MOUNTS=$T/m
mount_as alice --at old
"$FG" --home $C/users/alice --timeout 5s mount $T/m 2>$T/log & MOUNT=$!; PIDS="$PIDS $!"; disown
until mountpoint -q $T/m || [ ! -e /proc/$MOUNT ]; do sleep .05; done
mountpoint -q $T/m || shows "$(cat $T/log)"
