#!/usr/bin/env bash
# A job's save is applied, but its link fails before the answer, until that epoch is cold. Once back, it is never told
# the result, but that "a node gave this job a false counter". The nodes are honest. Breaks A25, B51, B85 and B125.
# Cause: pruning keeps only each job slot's last stamp (findOwedToJobs, internal/server/ledger/jobs.go), and coldEpochOf
# (coldread.go) cannot find a job's. So the reply takes the path meant for copied homes (pruned, in copies.go).
# History is cold after 1 s here, for the default five minutes. CONTROL=1 leaves it warm. With DEVICE=1 a device passes too.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
[ -n "$CONTROL" ] || export FORKGUARD_DEV_WARM_HISTORY=1s
go build -o $T/helper "$(dirname "$0")/programs/awayjob/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C "${SAVES:-1}" 50s yes
