#!/usr/bin/env bash
# A job's save is applied, but its link fails before the answer, until that epoch is cold. Once back, it learns the result.
# History is cold after 1 s here, for the default five minutes. CONTROL=1 leaves it warm, and DEVICE=1 has a device do it.
. "$(dirname "$0")/lib.bash"
[ -n "$CONTROL" ] || export FORKGUARD_DEV_WARM_HISTORY=1s
go build -o $T/helper "$(dirname "$0")/programs/awayjob/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C "${SAVES:-1}" 50s yes
