#!/usr/bin/env bash
# An update ends with ErrMayApply, here because it waits for the lease of a killed reader. A read under SettleFirst, which is
# to show how it ended, says at once that it did not apply. It applies a moment later, so a caller who then repeats it does
# it twice. Breaks A165. Cause: core.Read in internal/device/read.go answers from the client's own lease without calling
# settleAbandoned, and mayBeChanging (leasewrites.go) sees only signed updates, not those that wait in the slow lane.
# CONTROL=1 opens the writer with NoLeases.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/settle/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C
