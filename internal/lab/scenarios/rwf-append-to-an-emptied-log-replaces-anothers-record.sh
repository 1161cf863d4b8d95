#!/usr/bin/env bash
# Alice starts a log with O_TRUNC and syncs it. Bob and then she add a record with RWF_APPEND. His was confirmed,
# so it must stay: hers follows it, or fails. CONTROL=1: she opens the empty log without O_TRUNC.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
hers = os.open(A + "/log", os.O_WRONLY | os.O_CREAT | (0 if CONTROL else os.O_TRUNC)); os.fsync(hers)
his = os.open(B + "/log", os.O_WRONLY); os.pwritev(his, [b"bob's record\n"], 0, os.RWF_APPEND); os.fsync(his); os.close(his)
try: os.pwritev(hers, [b"alice\n"], 0, os.RWF_APPEND); os.fsync(hers); os.close(hers)
except OSError as e: print(e)
if not read(B + "/log").startswith(b"bob's record\n"): bug("the log holds", read(B + "/log"))
PY
