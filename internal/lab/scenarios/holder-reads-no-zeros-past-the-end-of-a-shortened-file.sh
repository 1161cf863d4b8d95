#!/usr/bin/env bash
# Bob shortens a file that Alice has open. She locks it, and reads past its new end while another of her
# threads writes at its start. The read must find the end, and no zeros.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import fcntl, os, sys, threading, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"
with open(A, "wb") as f: f.write(b"x" * (1 << 20))
holder = os.open(A, os.O_RDWR)
os.truncate(B, 100)
fcntl.flock(holder, fcntl.LOCK_EX)
done = threading.Event()
def write():
    while not done.is_set(): os.pwrite(holder, b"y", 0)
writer = threading.Thread(target=write); writer.start(); time.sleep(.1)
try: read = os.pread(holder, 4096, 1 << 19)
finally: done.set(); writer.join()
print("past the end she reads", len(read), "bytes"); sys.exit(int(read != b""))
P
