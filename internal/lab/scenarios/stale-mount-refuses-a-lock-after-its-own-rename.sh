#!/usr/bin/env bash
# On a lone --stale mount, flock must succeed on a file that a program of the same mount has just replaced,
# as "open, lock, check the inode, try again" needs. CONTROL=1: no --stale.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
if [ "$CONTROL" = 1 ]; then mount_as alice; else mount_as alice --stale 10s; fi
D=$T/alice/d; mkdir $D && echo one >$D/state && exec 7<$D/state && echo two >$D/new && mv $D/new $D/state || exit 2
said=$(flock 7 2>&1) && exit 0
echo "with no other machine at work, a lock failed: $said"; exit 1
