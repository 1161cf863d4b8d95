#!/bin/bash
# A rewrite that begins just after an append must not show before its close, nor replace the file when the mount is killed.
# CONTROL=1: she waits a second between the append and the rewrite.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; ALICE=${PIDS##* }; mount_as bob
python3 - $T/alice/f $T/bob/f $ALICE <<'PY'
import os, signal, sys, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
a, b, mount = sys.argv[1:]
def save(path, text, mode):
    with open(path, mode) as f: f.write(text)
def read(path):
    with open(path) as f: return f.read()
save(a, "one\n", "w"); save(a, "two\n", "a")
if os.environ.get("CONTROL") == "1": time.sleep(1)
fd = os.open(a, os.O_WRONLY | os.O_TRUNC); os.write(fd, b"first half of the ne")
time.sleep(2); os.kill(int(mount), signal.SIGKILL)
if read(b) != "one\ntwo\n": sys.exit(print("a rewrite that was never closed has replaced the file:", repr(read(b))) or 1)
PY
