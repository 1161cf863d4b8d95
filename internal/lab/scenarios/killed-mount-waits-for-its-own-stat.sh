#!/bin/bash
# SIGKILL for all the processes of a mount, as for a control group, must end it even while it grants a lock.
# A second argument says for how many seconds to wait for that.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as bob
python3 - $FG $C $T ${2:-30} <<'P'
import os, sys, time, fcntl, subprocess
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
FG, C, T, PATIENCE = sys.argv[1:]; B = T + "/bob/"
def put(p, b, mode="wb"):
    with open(p, mode) as f: f.write(b)
def get(p):
    with open(p, "rb") as f: return f.read()
import contextlib, ctypes, glob, random
def locker(p):
    if c := os.fork(): return c
    try:
        random.seed(); f = os.open(p, os.O_RDWR)
        while True: fcntl.flock(f, fcntl.LOCK_EX); os.ftruncate(f, random.randrange(9999)); fcntl.flock(f, fcntl.LOCK_UN); time.sleep(.01)
    finally: os._exit(0)
def mount(M): return subprocess.Popen([FG, "--home", C + "/users/alice", "mount", M], stderr=subprocess.PIPE)
def of_threads(pid, name):
    for p in glob.glob(f"/proc/{pid}/task/*/{name}"):
        with contextlib.suppress(OSError): yield get(p) # A thread may have ended.
end = time.time() + 20; r = 0
while time.time() < end:
    r += 1; M = f"{T}/m{r}"; os.mkdir(M); put(B + f"f{r}", b"")
    m = mount(M); assert b"mounted" in m.stderr.readline()
    ps = [locker(M + f"/f{r}"), locker(B + f"f{r}")]; time.sleep(.3)
    kids = [int(k) for children in of_threads(m.pid, "children") for k in children.split()]
    fds = []; t = time.time()
    with contextlib.suppress(OSError): # This only picks the moment.
        fds = [os.open(p, 0) for p in glob.glob(f"/proc/{m.pid}/task/*/wchan")]
        while time.time() - t < 2 and not any(b"request_wait" in os.pread(f, 99, 0) for f in fds): pass
    for p in kids + [m.pid]:
        with contextlib.suppress(ProcessLookupError): os.kill(p, 9)
    hung = False
    try: m.wait(int(PATIENCE))
    except subprocess.TimeoutExpired:
        hung = True; print(f"kill {r}: still there {PATIENCE} s after SIGKILL:", list(of_threads(m.pid, "wchan")))
    ctypes.CDLL(None).umount2(M.encode(), 3) # umount -f -l, the way out
    for p in ps: os.kill(p, 9); os.waitpid(p, 0)
    m.wait(); [os.close(f) for f in fds]
    if hung: sys.exit(1)
print(r, "kills, and each ended the mount")
P
