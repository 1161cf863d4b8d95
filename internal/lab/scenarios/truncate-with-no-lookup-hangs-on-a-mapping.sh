#!/usr/bin/env bash
# A program has written to a shared mapping, and truncates its file through /proc/self/fd. That call must return.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice
head -c 16384 /dev/zero >$T/alice/f || exit 2
timeout -s KILL 60 python3 - $T/alice/f <<'END' || exit 1
import mmap, os, sys
f = os.open(sys.argv[1], os.O_RDWR)
memory = mmap.mmap(f, 16384)
memory[0:5] = b"hello"
os.truncate(f"/proc/self/fd/{f}", 32768)
memory.close()
os.close(f)
END
as bob cat /f >$T/saved || exit 2
[ "$(head -c 5 $T/saved)" = hello ] && [ $(stat -c %s $T/saved) = 32768 ]
