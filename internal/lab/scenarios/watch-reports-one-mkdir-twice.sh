#!/usr/bin/env bash
# One epoch has two EnsureDirs of a new directory. The second changes nothing, but a Watcher reports both as a mkdir.
# Breaks A172 ("once"). Cause: madeDir in client/watch.go asks only whether the directory was absent before the epoch.
# CONTROL=1 puts them in two updates, one after the other.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/watching/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C twice
