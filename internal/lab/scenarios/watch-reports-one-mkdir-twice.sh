#!/usr/bin/env bash
# One epoch has two EnsureDirs of a new directory, and a Watcher reports one mkdir. CONTROL=1 puts them in two updates, one after
# the other.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/watching/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C twice
