#!/usr/bin/env bash
# A165. An update ends with ErrMayApply, as it waits for the lease of a killed reader. A read under SettleFirst must wait for it,
# even if the client's own lease could answer. CONTROL=1 opens the writer with NoLeases.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/settle/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C
