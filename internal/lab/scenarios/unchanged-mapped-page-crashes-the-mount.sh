#!/usr/bin/env bash
# Alice maps a file of 9 MB and dirties a page without changing it (sets a flag and clears it). Bob saves the file under
# its lock. Alice takes the lock. Her mount must survive, and another program's unsaved file must be saved by its close.
# SIZE=7 (MB) is the control.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T/alice $T/bob ${SIZE:-9} <<'PY'
import fcntl, mmap, os, sys, time
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
alice, bob, size = sys.argv[1:]
with open(bob + "/table", "wb") as f: f.write(b"\0" + os.urandom(int(size) << 20))
other = os.open(alice + "/other-work", os.O_WRONLY | os.O_CREAT); os.write(other, b"work")
fd = os.open(alice + "/table", os.O_RDWR); m = mmap.mmap(fd, 0)
m[0] = 1; m[0] = 0
g = os.open(bob + "/table", os.O_RDWR); fcntl.flock(g, fcntl.LOCK_EX); os.pwrite(g, b"x", 100000); os.close(g)
try:
    fcntl.flock(fd, fcntl.LOCK_EX); time.sleep(1); os.close(other)
except OSError as e:
    print("Alice:", e.strerror, flush=True); os._exit(1)
print("holds")
PY
r=$?; grep -A8 '^panic' $T/alice.log; exit $r
