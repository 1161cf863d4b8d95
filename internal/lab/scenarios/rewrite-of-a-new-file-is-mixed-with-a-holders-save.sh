#!/usr/bin/env bash
# Alice creates a file with O_TRUNC and writes it. Bob then creates it, locks it, and saves his own. Alice takes the lock.
# The file must be hers or his. HOW=empty: it existed, empty. HOW=full (it had bytes) and HOW=nolock are controls.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T ${HOW:-new} <<'P'
import fcntl, os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"; how = sys.argv[2]
hers = b'{"by": "alice"}'; his = b'{"by": "bob", "items": [1, 2, 3]}'
if how in ("empty", "full"):
    with open(B, "wb") as f: f.write(b"{}" * (how == "full"))
try:
    with open(A, "wb", buffering=0) as f:
        f.write(hers)
        with open(B, "wb") as g: fcntl.flock(g, fcntl.LOCK_EX); g.write(his)
        if how != "nolock": fcntl.flock(f, fcntl.LOCK_EX)
except OSError as e: print("Alice:", e.strerror)
got = open(B, "rb").read(); print(how, "the file holds", got); sys.exit(int(got not in (hers, his)))
P
