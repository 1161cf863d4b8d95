#!/usr/bin/env bash
# A file is opened with OpenInfo, and stays unchanged at its path while the horizon passes the lookup. If every node
# loses its block, the read does not excuse that as expiry. A28 and B110. CONTROL=1 opens the file by its path.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/missing/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
$T/helper $C lost "$FG"
