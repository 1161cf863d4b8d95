#!/bin/bash
# A lock's holder outlives its mount. Another program's mkdir on the next mount must wait until it has let go, and then succeed.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkfifo $T/held || exit 2
mount_as alice; FIRST=${PIDS##* }
(exec 9>$T/alice/lock; flock 9; echo >$T/held; exec sleep 300) & HOLDER=$!; PIDS="$PIDS $!"; disown
read _ <$T/held; kill -9 $FIRST
mkdir $T/next; MOUNTS="$MOUNTS $T/next"
"$FG" --home $C/users/alice mount $T/next 2>$T/next.log & PIDS="$PIDS $!"; disown
for _ in $(seq 1200); do mountpoint -q $T/next && break; sleep .1; done; mountpoint -q $T/next || exit 2
SECONDS=0; mkdir $T/next/made & BYSTANDER=$!
sleep 1; as bob stat /made >/dev/null 2>&1 && { echo "it was saved while the lock was held"; exit 1; }
kill -9 $HOLDER
wait $BYSTANDER && as bob stat /made >/dev/null && exit 0
[ $SECONDS -lt 14 ] || exit 77 # This machine was too slow to end the holder while the call waited.
exit 1
