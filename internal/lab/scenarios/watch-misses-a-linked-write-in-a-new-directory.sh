#!/usr/bin/env bash
# A file is hard-linked into a new subdirectory of a watched path, and written through its outer name, between two of a Watcher's
# reads. That write is reported. CONTROL=1 links it into the watched directory itself.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/watching/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C linked
