#!/usr/bin/env bash
# Alice rewrites a file, Bob saves it under its lock, and she then asks for the lock. The file must be
# his version or hers, whole. HOW=buffered: Python flushes the rest of its buffer after the call for the lock.
# HOW=mmap: her bytes are in a mapping. HOW=child: she takes no lock, but a child of hers waits for one.
# HOW=unbuffered is the control.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
for how in ${HOW:-buffered mmap child}; do timeout 60 python3 - $T $how <<'P' || exit
import fcntl, itertools, mmap, os, subprocess, sys, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"; how = sys.argv[2]
child = subprocess.Popen(["sh", "-c", "read _ && flock -s $0 true", A], stdin=-1, bufsize=0)
with open(B, "wb") as f: f.write(b"o" * 20000)
def bob():
    k = os.open(B, os.O_RDWR); fcntl.flock(k, fcntl.LOCK_EX); os.pwrite(k, b"B" * 20000, 0); os.fsync(k); return k
def unlock(k): fcntl.flock(k, fcntl.LOCK_UN); os.close(k)
try:
    with open(A, "w+b", buffering=8192 if how == "buffered" else 0) as f:
        if how == "mmap":
            f.truncate(12000); m = mmap.mmap(f.fileno(), 12000); m[:] = b"A" * 12000
        else:
            for _ in range(12): f.write(b"A" * 1000)
        k = bob()
        if how == "child":
            child.stdin.write(b"\n"); time.sleep(1); unlock(k); child.wait(); f.write(b"A" * 1000)
        else:
            unlock(k); fcntl.flock(f, fcntl.LOCK_EX)
except OSError as e: print("Alice:", e.strerror)
time.sleep(1)
runs = [(chr(c), len(list(g))) for c, g in itertools.groupby(open(B, "rb").read())]
print(how, "the file holds", runs); sys.exit(int(len(runs) != 1))
P
done
