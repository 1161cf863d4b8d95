#!/usr/bin/env bash
# A watched path's parent is moved aside, a new tree is written in its place, and that is rolled back, all between two of a
# Watcher's reads: while its caller is busy, or the device is cut off. None of it is reported, not even the write below the
# path, which others could read. Breaks A172 and B44 ("a file that came and went included").
# Cause: untouched in client/watch.go compares only the path's own entry and tree, and not the versions of its ancestors.
# CONTROL=1 makes the write with no move.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/watching/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C moved
