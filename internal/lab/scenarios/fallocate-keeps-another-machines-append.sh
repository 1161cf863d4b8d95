#!/usr/bin/env bash
# Alice makes room in a file, and writes nothing. What Bob has appended meanwhile must stay.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"
with open(A, "wb") as f: f.write(b"old.")
alice = os.open(A, os.O_WRONLY)
with open(B, "ab") as f: f.write(b"BOB's")
os.posix_fallocate(alice, 0, 6); os.close(alice)
found = open(B, "rb").read()
print("the file holds", found); sys.exit(int(found != b"old.BOB's"))
P
