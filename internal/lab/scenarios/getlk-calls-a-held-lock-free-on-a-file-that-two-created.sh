#!/bin/bash
# Two machines open a lock file that does not exist yet, and alice locks it. F_GETLK must tell bob so.
# CONTROL=1 has the file exist first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/d/f $T/bob/d/f "${CONTROL:-}" <<'PY'
import os, sys
alice, bob, control = sys.argv[1:]
if control:
    open(alice, "w").close()
b = os.open(bob, os.O_RDWR | os.O_CREAT)
a = os.open(alice, os.O_RDWR | os.O_CREAT)
os.lockf(a, os.F_LOCK, 0)
try:
    os.lockf(b, os.F_TEST, 0)
except (PermissionError, BlockingIOError):
    sys.exit(0)
sys.exit("bob is told that nobody has the lock")
PY
