#!/usr/bin/env bash
# A job's mount has a lease on its directory. Once "token revoke" has returned, its writes must fail at open, since a shell ignores close.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /out || exit 2
token=$(as alice token create /out 2>/dev/null) && id=$(as alice token list | grep -oE '[0-9a-f]{16}') || exit 2
FORKGUARD_TOKEN=$token mount_as job
for _ in $(seq 30); do echo early >>$T/job/out/log && cat $T/job/out/log >/dev/null || exit 2; done
as alice token revoke $id || exit 2
echo late >>$T/job/out/log || exit 0
echo "the job's echo succeeded, and nothing was saved"; exit 1
