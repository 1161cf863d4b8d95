#!/usr/bin/env bash
# Directories are synced, and a path may be 256 names deep. `sync` asks about a made-up name inside each directory
# (internal/access/synced/list.go:123, and private.go:25). That is too deep in one at the limit, so every run leaves it out and exits with 1.
# CONTROL=1 has one name less.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
depth=255; [ -z "$CONTROL" ] || depth=254
below=$(printf '/d%.0s' $(seq $depth))
as alice mkdir -p /top$below || broken "no directory"
as bob sync $T/folder /top 2>$T/said && [ -d $T/folder$below ] || shows "$(head -1 $T/said | sed 's#\(/d\)\{2,\}#/d/...#')"
fine "the directory is synced"
