#!/bin/bash
# Under --writeback one append is lost with a lease, and fsync says so. Later appends through that descriptor
# are saved. Their fsync must then succeed, or a program that tries again appends each line twice.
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
log = os.open(alice + "/d/log", os.O_WRONLY | os.O_APPEND)
lose_lease("/d", lambda: (os.write(log, b"lost\n"), os.close(os.dup(log))))
if fsync(log): print("no change was lost"); sys.exit(2)
failed = 0
while failed < 3:
    try: os.write(log, b"again\n")
    except OSError: break
    if fsync(log): break
    failed += 1
text = open(bob + "/d/log").read()
print("fsync failed for", failed, "more appends, and the log has", repr(text))
sys.exit(int(failed > 0 and text.count("again") >= failed))
PY
