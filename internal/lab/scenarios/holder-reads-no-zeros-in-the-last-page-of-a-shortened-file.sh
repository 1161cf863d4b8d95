#!/usr/bin/env bash
# Bob shortens a file that Alice has open. She locks it, and reads it from its start while another of her
# threads writes there. The read must stop at the new end, and not at the end of that page.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import fcntl, os, sys, threading, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
for attempt in range(30):
    A = f"{sys.argv[1]}/alice/{attempt}"; B = f"{sys.argv[1]}/bob/{attempt}"
    with open(A, "wb") as f: f.write(b"x" * (1 << 20))
    holder = os.open(A, os.O_RDWR)
    os.truncate(B, 20000)
    fcntl.flock(holder, fcntl.LOCK_EX)
    done = threading.Event()
    def write():
        while not done.is_set(): os.pwrite(holder, b"y", 0)
    writer = threading.Thread(target=write); writer.start(); time.sleep(.1)
    try: size = len(os.pread(holder, 65536, 0))
    finally: done.set(); writer.join(); os.close(holder)
    if size != 20000: sys.exit(f"attempt {attempt}: a file of 20000 bytes reads as {size}")
P
