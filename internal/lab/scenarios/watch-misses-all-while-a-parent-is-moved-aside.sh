#!/usr/bin/env bash
# A watched path's parent is moved aside, a new tree is written in its place, and that is rolled back, all between two of a
# Watcher's reads. It is all reported. CONTROL=1 makes the write with no move.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/watching/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C moved
