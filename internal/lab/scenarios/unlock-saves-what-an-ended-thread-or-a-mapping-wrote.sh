#!/usr/bin/env bash
# Alice's process holds a lock file and changes another file, from a thread that then ends or through a
# mapping. Once she has unlocked, the next holder must find the change, or one of their updates is lost.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import fcntl, mmap, os, sys, threading, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/"; B = sys.argv[1] + "/bob/"
def in_a_thread(data):
    t = threading.Thread(target=os.pwrite, args=(data, b"1", 0)); t.start(); t.join(); time.sleep(.2)
def through_a_mapping(data):
    m = mmap.mmap(data, 1); m[:] = b"1"; return m
failed = False
for change in in_a_thread, through_a_mapping:
    name = change.__name__
    with open(A + name, "wb") as f: f.write(b"0")
    data = os.open(A + name, os.O_RDWR); lock = os.open(A + "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX); kept = change(data); fcntl.flock(lock, fcntl.LOCK_UN)
    with open(B + "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX); found = open(B + name, "rb").read()
    print(name, "the next holder reads", found); failed |= found != b"1"
sys.exit(int(failed))
P
