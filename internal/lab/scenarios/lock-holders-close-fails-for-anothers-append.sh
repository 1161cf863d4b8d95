#!/usr/bin/env bash
# A program with an fcntl lock has had its record saved. The home then fills up, and another program appends.
# The first one's close must not fail, or it writes the record again. CONTROL=1 takes no lock.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mkdir $T/disk; MOUNTS=$T/disk; mount -t tmpfs -o size=4m none $T/disk; mv $C/users/alice $T/disk; ln -s $T/disk/alice $C/users/alice
mount_as alice; mount_as bob

python3 - $FG $C $T <<'P'
import os, sys, time, fcntl
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
FG, C, T = sys.argv[1:]; A = T + "/alice/"; B = T + "/bob/"
def put(p, b, mode="wb"):
    with open(p, mode) as f: f.write(b)
def get(p):
    with open(p, "rb") as f: return f.read()
def fill():
    with open(T + "/disk/fill", "wb", 0) as f:
        try:
            while True: f.write(bytes(4096))
        except OSError: pass
def closes(f):
    try: os.close(f); return True
    except OSError as e: print("close:", e); return False
L = A + "log"; put(L, b""); W = os.O_WRONLY | os.O_APPEND; control = os.getenv("CONTROL")
if not os.fork():
    f = os.open(L, W); time.sleep(2); os.write(f, b"other " * 2000 + b"\n"); time.sleep(3); closes(f); os._exit(0)
f = os.open(L, W)
if not control: fcntl.lockf(f, fcntl.LOCK_EX, 1, 0)
os.write(f, b"pay 100\n"); time.sleep(1); fill(); time.sleep(1.5)
import threading; t = threading.Timer(1.5, os.remove, [T + "/disk/fill"]); t.start(); ok = closes(f); t.join(); time.sleep(1)
if not ok: put(L, b"pay 100\n", "ab")
os.wait(); n = get(B + "log").count(b"pay 100"); print("the record is there", n, "times"); sys.exit(int(n != 1))
P
