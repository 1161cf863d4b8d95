#!/usr/bin/env bash
# Alice truncates a file on which her machine has a lock that does not keep Bob out: a shared one, or one of
# the other kind. He then saves under his own lock. Her close must not erase that.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import fcntl, os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/"; B = sys.argv[1] + "/bob/"
failed = False
for name, hers, his, flags in (
    ("shared", (fcntl.flock, fcntl.LOCK_SH), (fcntl.flock, fcntl.LOCK_SH), os.O_APPEND),
    ("kinds", (fcntl.flock, fcntl.LOCK_EX), (fcntl.lockf, fcntl.LOCK_EX), 0),
):
    with open(A + name, "wb") as f: f.write(b"old")
    holder = os.open(A + name, os.O_RDWR); hers[0](holder, hers[1])
    cut = os.open(A + name, os.O_WRONLY | os.O_TRUNC)
    bob = os.open(B + name, os.O_RDWR | flags); his[0](bob, his[1]); os.write(bob, b"BOB's"); os.fsync(bob); os.close(bob)
    os.close(cut); os.close(holder)
    found = open(B + name, "rb").read()
    print(name, "the file holds", found); failed |= b"BOB's" not in found
sys.exit(int(failed))
P
