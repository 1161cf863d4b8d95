#!/bin/bash
# A mount runs a "get -r" into its own folder. Both are killed, and so is its watchdog. Its home must come free.
# See journal/bugs/a-killed-mount-hangs-on-its-own-guest.md.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/src || exit 2
for i in $(seq 2000); do echo $i >$T/src/$i; done
as bob put -r $T/src /src >/dev/null 2>&1 || exit 2
mount_as alice; MOUNT=${PIDS##* }
"$FG" --home $C/users/alice get -r /src $T/alice/copy >/dev/null 2>&1 & GET=$!
while kill -0 $GET 2>/dev/null && [ -z "$(as bob ls /copy 2>/dev/null)" ]; do sleep .02; done
kill -9 $(grep -ls "^PPid:\s*$MOUNT\$" /proc/[0-9]*/status | cut -d/ -f3) $MOUNT $GET
timeout -s KILL 120 "$FG" --home $C/users/alice stat /src >/dev/null 2>&1; FREE=$?
umount -f $T/alice 2>/dev/null # aborts the connection, which frees the threads
[ $FREE = 0 ] || { echo "the killed mount still holds its home"; exit 1; }
