#!/usr/bin/env bash
# A100, A139; docs/tokens.md ("locks and leases included"). A job has mounted with a token. While Alice holds a lock in the token's directory,
# the job's flock fails with "Permission denied" instead of waiting.
# Cause: Lock.Test in client/lock.go asks who holds the lock with no path, and internal/core/state/token.go refuses a job a query outside its
# directories. CONTROL=1: Alice has let go before the job asks.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2; mount_as alice; mount_as bob
TOKEN=$(as carol token create --ttl 1h /d 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$TOKEN mount_as job
flock $T/alice/d/lock sh -c "touch $T/held; sleep 3" & PIDS="$PIDS $!"
[ "$CONTROL" = 1 ] && wait $!
for _ in $(seq 100); do [ -e $T/held ] && break; sleep .1; done; [ -e $T/held ] || exit 2
said=$(flock -w 30 $T/job/d/lock true 2>&1) || { wait $!; echo "the job did not get the lock: ${said##*: }"; exit 1; }
