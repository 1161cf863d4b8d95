#!/usr/bin/env bash
# A166. A program submits a copy, and its first Wait times out. The copy then ends as not saved. The removal of the original,
# submitted next, must be refused. CONTROL=1 leaves out the first Wait.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/polling/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
$T/helper $C
