#!/bin/bash
# A daemon's open log has filled its quota. It must be possible to rename it, and to empty it.
# CONTROL=1: the daemon has closed its log.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; Q=$T/alice/q; mkdir $Q && as alice quota set --bytes 100000 /q >/dev/null || exit 2
python3 - $Q/log <<'PY'
import contextlib, os, sys
log = sys.argv[1]; failed = []
try: fd = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(fd, b"x" * 99990); os.fsync(fd)
except OSError: sys.exit(2)
with contextlib.suppress(OSError): os.write(fd, b"one line too many\n")
with contextlib.suppress(OSError):
    if os.environ.get("CONTROL") == "1": os.close(fd)
try: os.rename(log, log + ".1"); log += ".1"
except OSError as e: failed.append("rename: " + e.strerror)
try: os.truncate(log, 0)
except OSError as e: failed.append("truncate to 0: " + e.strerror)
if failed: print("a log at its quota cannot be rotated:", "; ".join(failed)); sys.exit(1)
PY
