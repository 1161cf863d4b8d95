#!/usr/bin/env bash
# Alice has a log open, Bob appends, and another program of hers opens it and appends. Her first descriptor
# then appends with RWF_APPEND. That may fail, but must not replace a line.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"
with open(A, "wb") as f: f.write(b"old.")
first = os.open(A, os.O_WRONLY)
with open(B, "ab") as f: f.write(b"Bob.")
second = os.open(A, os.O_WRONLY | os.O_APPEND); os.write(second, b"2nd.")
want = b"old.Bob.2nd."
try: os.pwritev(first, [b"1st."], 0, os.RWF_APPEND); os.close(first); want += b"1st."
except OSError as e: print("the first descriptor:", e.strerror)
os.close(second)
found = open(B, "rb").read()
print("the file holds", found); sys.exit(int(found != want))
P
