#!/usr/bin/env bash
# Alice's --writeback mount has deferred a file, and stalls for well under a lease's term. Bob's "get -r" of that directory
# must wait for the file, as his other reads do. CONTROL=1: he gets the file alone.
HERE=$(realpath "$(dirname "$0")"); . "$HERE/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir /d && as bob ls /d || exit 2
mount_as alice --writeback
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - "$FG" ${PIDS##* } $(cat $C/nodes/0/pid) <<'PY'
from calls import *
program, mount, node = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for _ in range(30): save(A + "/d/warm", b"x"); os.listdir(A + "/d"); time.sleep(.02)
os.fsync(os.open(A + "/d", os.O_RDONLY)); os.listdir(A + "/d")
os.kill(node, signal.SIGSTOP); timer = threading.Timer(1, os.kill, [node, signal.SIGCONT]); timer.start()
defer_and_send(lambda: save(A + "/d/first", b"1")); save(A + "/d/second", b"2")
assert timer.is_alive(), "the changes were not deferred"
timer.cancel(); os.kill(mount, signal.SIGSTOP); os.kill(node, signal.SIGCONT)
threading.Timer(.5, os.kill, [mount, signal.SIGCONT]).start()
os.mkdir(T + "/got")
what = ["/d/second", T + "/got/second"] if CONTROL else ["-r", "/d", T + "/got"]
subprocess.run([program, "--home", T + "/c/users/bob", "get", *what], check=True)
if not os.path.exists(T + "/got/second"): bug("he has got only", os.listdir(T + "/got"))
PY
