#!/bin/bash
# Under --writeback a program writes a temporary file and links it into place, as git does with each object. The lease
# is lost in between. Like a rename, the link must then fail rather than publish a file without its contents.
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
temporary = os.open(alice + "/d/tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
lose_lease("/d", lambda: (os.write(temporary, b"contents"), os.close(temporary)))
try: os.link(alice + "/d/tmp", alice + "/d/final")
except OSError as e: print("link failed with", e.strerror); sys.exit(0)
text = open(bob + "/d/final").read()
print("write, close and link succeeded, and the file that was put into place has", repr(text))
sys.exit(int(text != "contents"))
PY
