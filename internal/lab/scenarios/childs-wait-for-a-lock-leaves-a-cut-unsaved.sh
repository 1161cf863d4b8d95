#!/usr/bin/env bash
# Alice opens a file with O_TRUNC, and a child of hers that lacks her descriptor locks it. What Bob writes
# under his own lock after her open must outlast her close. He writes during the child's wait, or with
# HOW=before or HOW=after, before or after a call that need not wait.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob

python3 - $T ${HOW:-during} <<'P'
import os, sys, time, fcntl, subprocess
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/"; B = sys.argv[1] + "/bob/"
# The child starts first, since starting it would close a copy of her descriptor, which saves.
child = subprocess.Popen(["python3", "-c", """
import fcntl, sys
for l in sys.stdin:
    with open(l.strip()) as f: fcntl.flock(f, fcntl.LOCK_EX); fcntl.flock(f, fcntl.LOCK_UN)
    print(flush=True)"""], stdin=-1, stdout=-1, bufsize=0)
def ask(name): child.stdin.write((A + name + "\n").encode())
def get(name):
    with open(B + name, "rb") as f: return f.read()
def lock(name):
    k = os.open(B + name, os.O_RDWR); fcntl.flock(k, fcntl.LOCK_EX); return k
def write(k): os.pwrite(k, b"bob", 0); os.fsync(k); fcntl.flock(k, fcntl.LOCK_UN); os.close(k)
def during(name):
    k = lock(name); ask(name); end = time.time() + 20
    while get(name) and time.time() < end: time.sleep(.05)  # The wait begins by saving the cut.
    write(k); child.stdout.readline()
def before(name): write(lock(name)); ask(name); child.stdout.readline()
def after(name): ask(name); child.stdout.readline(); write(lock(name))
got = {}
for name in sys.argv[2:]:
    bob = {"during": during, "before": before, "after": after}[name]
    with open(B + name, "wb") as f: f.write(b"old")
    f = os.open(A + name, os.O_WRONLY | os.O_TRUNC); bob(name); os.close(f); got[name] = get(name)
print("by when Bob wrote, against the child's call:", got); sys.exit(int(set(got.values()) != {b"bob"}))
P
