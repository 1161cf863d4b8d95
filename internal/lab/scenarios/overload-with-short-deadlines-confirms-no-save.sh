#!/usr/bin/env bash
# A program 200 ms from the cluster offers three times the saves that it can get through, each with a deadline of 2 s.
# Saves must go on succeeding. CONTROL=1 gives each save 30 s. DEADLINE sets another limit.
# Runs alone: it loads the whole machine.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/deadline/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
[ -z "$CONTROL" ] || DEADLINE=30s
$T/helper $C/users/alice ${DEADLINE:-2s}
