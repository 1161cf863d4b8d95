#!/usr/bin/env bash
# A program of Alice's keeps reading a log to which another appends with RWF_APPEND, while Bob appends too.
# The follower must read each line once.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 120 python3 - $T <<'P'
import contextlib, os, sys, threading, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"
with open(A, "wb") as f: f.write(b"old.")
reader = os.open(A, os.O_RDONLY); read = []; done = threading.Event()
def follow():
    while not done.is_set(): read.append(os.read(reader, 1 << 20))
follower = threading.Thread(target=follow, daemon=True); follower.start()
for _ in range(200):
    writer = os.open(A, os.O_WRONLY)
    with open(B, "ab") as f: f.write(b"Bob.")
    with contextlib.suppress(OSError): os.pwritev(writer, [b"Ali."], 0, os.RWF_APPEND)
    os.close(writer)
done.set(); follower.join()
if not open(B, "rb").read().startswith(b"".join(read)): sys.exit("the follower has read other lines than the log has")
P
