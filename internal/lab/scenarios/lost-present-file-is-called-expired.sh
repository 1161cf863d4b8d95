#!/usr/bin/env bash
# A file is opened with OpenInfo, as io/fs, "get -r" and "check" do, and stays unchanged at its path while the horizon passes the
# lookup. Every node loses its block. The read says ErrExpired, so the loss is excused. Breaks A28 and B110. Cause: OpenInfo
# (client/file.go) takes the base name for the path, so the Stat in explainOld fails and is taken for "no longer there".
# CONTROL=1 opens the file by its path.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/missing/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice retention 4s >/dev/null 2>&1 || exit 2
$T/helper $C lost "$FG"
