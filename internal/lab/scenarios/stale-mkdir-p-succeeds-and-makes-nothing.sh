#!/usr/bin/env bash
# Another machine has removed a directory. Under --stale, "mkdir -p DIR && echo >DIR/file" must make it again.
# CONTROL=1 leaves --stale out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
flags="--stale 10s"; [ -z "$CONTROL" ] || flags=
as bob mkdir -p /build/out || exit 2
mount_as bob; mount_as alice $flags
ls $T/alice/build >/dev/null && rmdir $T/bob/build/out || exit 2
mkdir -p $T/alice/build/out || exit 2
[ -d $T/bob/build/out ] || { echo "mkdir -p exited with 0, and there is no such directory"; echo x >$T/alice/build/out/file; exit 1; }
