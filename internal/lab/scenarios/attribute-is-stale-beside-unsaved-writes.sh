#!/usr/bin/env bash
# While a program here has unsaved writes to a file, getxattr by path must give another machine's newer value. CONTROL=1: nothing is written.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/f $T/bob/f <<'PY'
import os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
a, b = sys.argv[1:]; trigger = os.environ.get("CONTROL") != "1"
def save(path, text, mode="w"):
    with open(path, mode) as f: f.write(text)
save(b, "text\n"); os.setxattr(b, "user.state", b"old"); fd = os.open(a, os.O_RDWR)
if trigger: os.write(fd, b"T")
os.setxattr(b, "user.state", b"new"); save(b + ".done", "x"); os.stat(a + ".done")
got = os.getxattr(a, "user.state")
if got != b"new": sys.exit(print("getxattr by path gave", got, "after a later write was seen") or 1)
PY
