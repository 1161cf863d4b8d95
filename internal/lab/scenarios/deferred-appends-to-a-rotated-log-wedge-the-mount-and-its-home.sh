#!/bin/bash
# Alice's --writeback mount has deferred two appends to a log when it is paused. Bob rotates the log meanwhile.
# Her appends must go to unsaved/, sync must report that, and the mount must go on. With KILL=1 the mount is
# killed instead, and the next command on its home must do the same. With CONTROL=1 Bob only appends.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice --writeback; ALICE=${PIDS##* }; mount_as bob; mkdir $T/alice/d
PYTHONPATH=$(dirname "$0") python3 -B - $ALICE $(cat $C/nodes/*/pid) <<'PY' || exit
from calls import *
mount, *nodes = map(int, sys.argv[1:])
def tell_nodes(what):
    for pid in nodes: os.kill(pid, what)
save(A + "/d/log", b"first\n")
for _ in range(30): save(A + "/d/warm", b"x"); os.listdir(A + "/d"); time.sleep(.02)
save(A + "/d/log", b"second\n", "ab"); os.fsync(os.open(A + "/d", os.O_RDONLY)); os.listdir(A + "/d")
tell_nodes(signal.SIGSTOP); timer = threading.Timer(1.5, tell_nodes, [signal.SIGCONT]); timer.start()
defer_and_send(lambda: save(A + "/d/warm", b"on its way"))
for line in b"one\n", b"two\n": save(A + "/d/log", line, "ab")
os.kill(mount, signal.SIGKILL if os.environ.get("KILL") else signal.SIGSTOP)
assert timer.is_alive(), "the appends were not deferred"
timer.cancel(); tell_nodes(signal.SIGCONT)
if CONTROL: save(B + "/d/log", b"bob\n", "ab")
else: os.rename(B + "/d/log", B + "/d/log.1"); save(B + "/d/log", b"")
PY
if [ -z "${KILL:-}" ]; then
  kill -CONT $ALICE
  timeout -s KILL 20 sync $T/alice
  [ $? -le 1 ] || { echo "sync still waits after 20 s, and the mount uses $(ps -o pcpu= -p $ALICE)% of a core"; exit 1; }
  timeout -s KILL 20 touch $T/alice/later || exit 1
else
  as alice --timeout 20s ls /d || { echo "no command can use the home"; exit 1; }
fi
grep -qs two $T/bob/d/log $C/users/alice/unsaved/*/*-log || { echo "the appends are nowhere"; exit 1; }
