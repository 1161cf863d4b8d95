#!/usr/bin/env bash
# A program writes a new scratch file and keeps it open with Info.WithContent, as a mount does. The file is removed and rightly
# freed. Reading it then gives ErrTampering and not ErrExpired. Breaks A20 and B56. Cause: WithContent (client/edit.go) does not
# set Info.Scratch, on which File.fetch (file.go) rests. The short retention only hastens collection: one user who is no
# administrator works, so the horizon stays behind, as it would at 30 days.
# CONTROL=1 opens the file by its path.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/missing/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /tmp || exit 2
as alice rule set /tmp --writers everyone --scratch >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
$T/helper $C scratch
