#!/bin/bash
# On a lone mount, one program rewrites a file while others append to it. No write may fail.
# CONTROL=1: nobody appends.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mkdir $T/alice/d && : >$T/alice/d/log || exit 2
python3 - $T/alice/d/log <<'PY'
import multiprocessing, os, sys, time
log = sys.argv[1]; control = os.environ.get("CONTROL") == "1"; end = time.time() + (15 if control else 60)
def append():
    fd = os.open(log, os.O_WRONLY | os.O_APPEND)
    while time.time() < end: os.write(fd, b"a line\n")
for _ in range(0 if control else 3): multiprocessing.get_context("fork").Process(target=append, daemon=True).start()
count = 0
while time.time() < end:
    fd = os.open(log, os.O_WRONLY | os.O_TRUNC); count += 1
    try: os.write(fd, b"line 1\n"); os.write(fd, b"line 2\n")
    except OSError as e: print(f"on a lone mount, a write of rewrite {count} failed: {e.strerror}"); sys.exit(1)
    os.close(fd)
PY
