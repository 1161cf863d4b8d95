#!/usr/bin/env bash
# A program submits a copy, and its first Wait times out. The copy then ends as not saved, here since its upload was collected.
# The removal of the original, submitted next, is applied, though the program has not seen ErrNotSaved. Breaks A166.
# Cause: PendingUpdate.Wait in internal/device/save.go sets "reported" even when it returns only ErrMayApply, and Submit
# then drops the update from unreportedVoid.
# CONTROL=1 leaves out the first Wait.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/polling/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
$T/helper $C
