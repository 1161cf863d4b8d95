#!/bin/bash
# Under --writeback a program writes a file, the lease is lost, and the program calls fsync on the directory. That must
# not succeed, even if some other program on the machine has called fsync first.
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
save(alice + "/unrelated", "x")
lose_lease("/d", lambda: save(alice + "/d/result", "a day's work"))
if os.path.exists(bob + "/d/result"): print("no change was lost"); sys.exit(2)
def fsync(path):
    try: os.fsync(os.open(path, os.O_RDONLY)); return "succeeded"
    except OSError as e: return "failed with " + e.strerror
if os.fork() == 0:
    print("another program's fsync of an unrelated file", fsync(alice + "/unrelated"), flush=True); os._exit(0)
os.wait()
told = fsync(alice + "/d")
print("the writer's own first fsync, of its directory,", told + ", and its file is not saved")
sys.exit(int(told == "succeeded"))
PY
