#!/usr/bin/env bash
# An append that has a purged version as its first block, and is sent just after the purge, is refused or stays readable. A2, A174 and B70.
# CONTROL=1 plans the purge and does not make it.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/appendpurge/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C
