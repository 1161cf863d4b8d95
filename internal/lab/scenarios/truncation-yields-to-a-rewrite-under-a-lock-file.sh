#!/usr/bin/env bash
# Alice truncates a file and writes a byte. Bob then rewrites it under a lock file that his
# own process holds. Her close may fail, but must not erase what he saved.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import fcntl, os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/"; B = sys.argv[1] + "/bob/"
failed = False
for size in 0, 3:
    name = f"cut-to-{size}"
    with open(A + name, "wb") as f: f.write(b"old old")
    cut = os.open(A + name, os.O_WRONLY); os.ftruncate(cut, size); os.write(cut, b"A")
    with open(B + "lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with open(B + name, "wb") as f: f.write(b"-BOB's version")
    try: os.close(cut)
    except OSError as e: print("Alice:", e.strerror)
    found = open(B + name, "rb").read()
    print(name, "the file holds", found); failed |= b"BOB's version" not in found
sys.exit(int(failed))
P
