#!/usr/bin/env bash
# A program tries a lock and is refused. That must not save the file that another program is still writing,
# nor mix it with another machine's version. CONTROL=1 tries no lock.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob

python3 - $FG $C $T <<'P'
import os, sys, time, fcntl, subprocess
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
FG, C, T = sys.argv[1:]; A = T + "/alice/"; B = T + "/bob/"
def put(p, b, mode="wb"):
    with open(p, mode) as f: f.write(b)
def get(p):
    with open(p, "rb") as f: return f.read()
poller = subprocess.Popen(["python3", "-c", """
import fcntl, sys
for l in sys.stdin:
    with open(l.strip()) as f:
        try: fcntl.flock(f, fcntl.LOCK_SH | fcntl.LOCK_NB); print("got", flush=True)
        except BlockingIOError: print("busy", flush=True)"""], stdin=-1, stdout=-1, bufsize=0)
def poll(p):
    if os.getenv("CONTROL"): return
    poller.stdin.write(p.encode() + b"\n"); assert poller.stdout.readline() == b"busy\n"
put(B + "1", b"o" * 20); k = os.open(B + "1", 0); fcntl.flock(k, fcntl.LOCK_EX)
f = os.open(A + "1", os.O_WRONLY | os.O_TRUNC); os.write(f, b"half"); poll(A + "1"); early = get(B + "1"); os.close(f); os.close(k)
put(B + "2", b"o" * 20); f = os.open(A + "2", os.O_RDWR); os.pwrite(f, b"aaaaa", 0); put(B + "2", b"b" * 30)
k = os.open(B + "2", 0); fcntl.flock(k, fcntl.LOCK_EX); poll(A + "2"); os.close(k); os.close(f); last = get(B + "2")
print("before the close:", early, "after two closes:", last); sys.exit(int(early != b"o" * 20 or last != b"aaaaa" + b"o" * 15))
P
