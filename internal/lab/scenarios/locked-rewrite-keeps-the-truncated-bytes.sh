#!/usr/bin/env bash
# Alice: open(f, "w"), flock, write, close. Bob saves between her open and her lock. No byte from before her open may stay.
# HOW=append: he appends a line under the lock. HOW=race: the same in free-running loops. HOW=rename: the file is new, and he
# renames a whole one into place. HOW=child: she takes no lock, but a child of hers reads under one. HOW=none is the control.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; bad=0
for how in ${HOW:-append rename child}; do timeout -s KILL 60 python3 - $T $how <<'P'
import fcntl, os, subprocess, sys, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
T, how = sys.argv[1:]; A = f"{T}/alice/{how}"; B = f"{T}/bob/{how}"; OLD = "an old secret, which Alice truncates\n"
def put(name, text):
    with open(name, "w") as f: f.write(text)
def append():
    with open(B, "a") as f: fcntl.flock(f, fcntl.LOCK_EX); f.write("bob\n")
if how == "race":
    put(A, ""); end = time.time() + 15; runs = kept = 0
    if not os.fork():
        while time.time() < end: append(); time.sleep(.05)
        os._exit(0)
    while time.time() < end:
        with open(A, "a") as f: fcntl.flock(f, fcntl.LOCK_EX); f.write(f"{OLD}{runs}!\n")
        with open(A, "w") as f: fcntl.flock(f, fcntl.LOCK_EX); f.write("new\n")
        with open(A) as f: fcntl.flock(f, fcntl.LOCK_SH); kept += f"truncates\n{runs}!" in f.read()
        runs += 1
    os.wait(); print(f"race: the old text outlived {kept} of {runs} rewrites"); sys.exit(int(kept > 0))
child = subprocess.Popen(["sh", "-c", "read _ && flock -s $0 true", A], stdin=-1, bufsize=0)
if how != "rename": put(B, OLD)
with open(A, "w") as f:
    if how == "rename": put(B + ".tmp", "a whole file of Bob's\n"); os.rename(B + ".tmp", B)
    elif how != "none": append()
    if how == "child": child.stdin.write(b"\n"); child.wait()
    else: fcntl.flock(f, fcntl.LOCK_EX)
    f.write("alice\n")
got = open(B).read(); print(how, "the file holds", repr(got)); sys.exit(int(got not in ("alice\n", "a whole file of Bob's\n")))
P
code=$?; [ $code -le 1 ] || exit 2; bad=$((bad | code)); done; exit $bad
