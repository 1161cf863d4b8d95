#!/bin/bash
# A tree holds an overlay over a mount of Forkguard. "put -r" must leave that out, and save the rest. BINDFS=1 uses bindfs.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo theirs | as bob put - /d/shared || exit 2
mount_as bob; mkdir -p $T/empty $T/tree/view; echo mine >$T/tree/own; MOUNTS="$T/tree/view $MOUNTS"
if [ -n "$BINDFS" ]; then bindfs $T/bob/d $T/tree/view; else mount -t overlay overlay -o lowerdir=$T/empty:$T/bob/d $T/tree/view; fi || exit 77
as alice put -r $T/tree /backup; code=$?
saved=$(as alice ls /backup)
[ "$code $saved" = "1 own" ] || { echo "put has exited with $code, and saved:" $saved; exit 1; }
