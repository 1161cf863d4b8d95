#!/usr/bin/env bash
# A program of Alice's follows a log to which another appends with RWF_APPEND. Bob appends before that is
# saved. The follower must read each line once.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"
with open(A, "wb") as f: f.write(b"old.")
writer = os.open(A, os.O_WRONLY); reader = os.open(A, os.O_RDONLY)
os.pwritev(writer, [b"Ali."], 0, os.RWF_APPEND)
read = os.read(reader, 99)
with open(B, "ab") as f: f.write(b"Bob.")
os.close(writer)
found = open(A, "rb").read(); read += os.read(reader, 99)
print("the follower has read", read, "of", found); sys.exit(int(not found.startswith(read)))
P
