#!/bin/bash
# Alice opens a log with O_APPEND, extends it with fallocate, and appends. What Bob has appended meanwhile must stay.
# CONTROL=1: no fallocate.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/f $T/bob/f <<'PY'
import os, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
a, b = sys.argv[1:]; trigger = os.environ.get("CONTROL") != "1"
def save(path, text, mode="w"):
    with open(path, mode) as f: f.write(text)
save(a, "start\n"); fd = os.open(a, os.O_WRONLY | os.O_APPEND)
save(b, "bob\n", "a")
if trigger: os.posix_fallocate(fd, 0, 8)
os.write(fd, b"alice\n"); os.close(fd); got = open(b, "rb").read()
if b"bob\n" not in got or b"alice\n" not in got: sys.exit(print("a confirmed append is gone:", got) or 1)
PY
