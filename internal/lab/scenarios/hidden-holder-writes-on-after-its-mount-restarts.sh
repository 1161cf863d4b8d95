#!/usr/bin/env bash
# A lock's holder is outside its mount's PID namespace. Once that mount has been restarted, nothing must be saved through it until the holder lets go.
. "$(dirname "$0")/apart.bash"
: >$B/lock && exec 9<$A/lock && flock 9 || exit 2
kill -9 $ALICE; while stat -f $A >/dev/null 2>&1; do sleep .05; done
mount_apart 9>&-
flock -w 30 $B/lock true 9>&- || exit 2
! inside mkdir $A/late || { echo "the holder saved after another machine had got its lock"; exit 1; }
exec 9>&-
inside mkdir $A/free || { echo "nothing is saved though the holder has let go"; exit 1; }
