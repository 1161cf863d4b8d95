#!/usr/bin/env bash
# The home is full while a holder of an fcntl lock closes. If an append is lost, some call must fail.
# A child locks through an inherited descriptor and through its own, while its parent appends through the first.
# HOW=parent (no lock through the inherited one), HOW=child and HOW=thread are controls.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/disk; MOUNTS=$T/disk; mount -t tmpfs -o size=4m none $T/disk; mv $C/users/alice $T/disk; ln -s $T/disk/alice $C/users/alice
mount_as alice; mount_as bob
timeout -s KILL 40 python3 - $T ${HOW:-twofds} <<'P'
import os, sys, time, fcntl, threading
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
T, how = sys.argv[1:]; L = T + "/alice/log"; W = os.O_WRONLY | os.O_APPEND; R = b"record " * 2000 + b"\n"
open(L, "w").close(); t0 = time.time()
def at(t): time.sleep(max(0, t0 + t - time.time()))
def fails(what, call, *a):
    try: call(*a); return False
    except OSError as e: print(what, e.strerror, flush=True); return True
def fill():
    with open(T + "/disk/fill", "wb", 0) as f:
        try:
            while True: f.write(bytes(4096))
        except OSError: pass
def writer(f):
    at(2); e = fails("write", os.write, f, R); at(6); e |= fails("write", os.write, f, b"next\n"); return e | fails("writer's close", os.close, f)
shared = os.open(L, W)
def holder():
    f = os.open(L, W)
    if how == "twofds": fcntl.lockf(shared, fcntl.LOCK_EX, 1, 1)
    fcntl.lockf(f, fcntl.LOCK_EX, 1, 0); pid = 0; e = False; os.write(f, b"first\n")
    if how == "child":
        pid = os.fork()
        if not pid: os._exit(writer(os.open(L, W)))
    if how == "thread": g = os.open(L, W); at(2); t = threading.Thread(target=os.write, args=(g, R)); t.start(); t.join()
    at(2.5); e = fails("holder close", os.close, f); print("closed at %.1f" % (time.time() - t0), flush=True); at(7)
    if pid: e |= bool(os.waitpid(pid, 0)[1])
    return e | fails("holder's last close", os.close, shared)
if not os.fork(): os._exit(holder())
threading.Timer(1, fill).start(); threading.Timer(4, os.remove, [T + "/disk/fill"]).start()
told = writer(shared) if how in ("twofds", "parent") else False
told |= bool(os.wait()[1]); time.sleep(3); saved = R in open(T + "/bob/log", "rb").read()
print(how, "saved:", saved, "somebody was told:", told); sys.exit(int(not saved and not told))
P
