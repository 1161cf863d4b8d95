#!/usr/bin/env bash
# A program writes a new scratch file and keeps it open with Info.WithContent, as a mount does. Once it is removed and freed, reading it
# accuses nobody. A20 and B56. The short retention only hastens collection: one user who is no administrator works, so the horizon stays behind.
# CONTROL=1 opens the file by its path.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/missing/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /tmp || exit 2
as alice rule set /tmp --writers everyone --scratch >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
$T/helper $C scratch
