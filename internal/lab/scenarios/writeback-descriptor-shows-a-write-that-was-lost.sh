#!/bin/bash
# Under --writeback one write is lost with a lease, and fsync says so. Its descriptor has read the file, and must then
# show the saved text, and save a later write.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice --writeback; ALICE=${PIDS##* }; mount_as bob; mkdir $T/alice/d
PYTHONPATH=$(dirname "$0") python3 -B - $T/alice $T/bob $ALICE $(cat $C/nodes/*/pid) <<'PY'
import os, signal, sys, threading, time
from calls import defer_and_send
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
alice, bob, pid, nodes = sys.argv[1], sys.argv[2], int(sys.argv[3]), list(map(int, sys.argv[4:]))
def save(path, text):
    with open(path, "w") as f: f.write(text)
def lose_lease(dir, work):
    """Alice does some work under a lease on dir, and loses the lease to Bob before that is saved."""
    time.sleep(2.5)
    for _ in range(20): save(alice + dir + "/warm", "x"); os.listdir(alice + dir); time.sleep(.02)
    os.fsync(os.open(alice + dir, os.O_RDONLY))
    for node in nodes: os.kill(node, signal.SIGSTOP)
    resume = lambda: [os.kill(node, signal.SIGCONT) for node in nodes]
    threading.Timer(3, resume).start()
    defer_and_send(lambda: save(alice + dir + "/first", "on its way")); save(alice + dir + "/other", "contested"); work()
    os.kill(pid, signal.SIGSTOP); resume()
    save(bob + dir + "/other", "Bob was here")
    os.kill(pid, signal.SIGCONT); time.sleep(3)
def fsync(fd):
    try: os.fsync(fd); return True
    except OSError: return False
save(alice + "/d/log", "first\n")
log = os.open(alice + "/d/log", os.O_RDWR); os.pread(log, 99, 0)
lose_lease("/d", lambda: (os.pwrite(log, b"LOST", 0), os.close(os.dup(log))))
if fsync(log): print("no change was lost"); sys.exit(2)
shown = os.pread(log, 99, 0)
os.pwrite(log, b"F", 0)
synced, text = fsync(log), open(bob + "/d/log").read()
print("the descriptor showed", shown, "and the next fsync gave", synced, "and left", repr(text))
sys.exit((shown, synced, text) != (b"first\n", True, "First\n"))
PY
