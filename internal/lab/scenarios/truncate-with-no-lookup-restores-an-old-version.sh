#!/usr/bin/env bash
# Alice has a file open, and Bob saves it. Her truncate through /proc/self/fd may fail, but must not bring the old bytes back.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo "old old old" | as bob put - /f || exit 2
mount_as alice
mkfifo $T/go
python3 - $T/alice/f $T/go <<'END' & program=$!
import os, sys
f = os.open(sys.argv[1], os.O_RDWR)
os.read(f, 100)
open(sys.argv[2]).read()
try: os.truncate(f"/proc/self/fd/{f}", 3)
except OSError as e: print(e)
END
PIDS="$PIDS $program"
{ echo "new new new" | as bob put - /f; } >$T/go || exit 2
wait $program || exit 2
[ "$(as bob cat /f | head -c 3)" = new ]
