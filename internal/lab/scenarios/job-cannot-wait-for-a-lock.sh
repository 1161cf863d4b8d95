#!/usr/bin/env bash
# While Alice holds a lock in a token's directory, a flock on a job's mount waits for it. CONTROL=1: Alice has let go before the
# job asks.
. "$(dirname "$0")/two.bash"
keyed /d || exit 2; mount_as alice; mount_as bob
TOKEN=$(as carol token create --ttl 1h /d 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$TOKEN mount_as job
flock $T/alice/d/lock sh -c "touch $T/held; sleep 3" & PIDS="$PIDS $!"
[ "$CONTROL" = 1 ] && wait $!
for _ in $(seq 100); do [ -e $T/held ] && break; sleep .1; done; [ -e $T/held ] || exit 2
said=$(flock -w 30 $T/job/d/lock true 2>&1) || { wait $!; echo "the job did not get the lock: ${said##*: }"; exit 1; }
