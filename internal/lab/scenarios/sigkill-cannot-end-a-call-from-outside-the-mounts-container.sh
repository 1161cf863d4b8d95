#!/usr/bin/env bash
# The mount runs in a PID namespace of its own. A program outside calls stat while the servers are away. SIGKILL must end it.
# CONTROL=1: the mount shares the program's PID namespace.
. "$(dirname "$0")/two.bash"
mount --make-rprivate / && mount --bind $T $T && mount --make-shared $T || exit 2
apart="unshare --pid --kill-child --mount --propagation unchanged --mount-proc"; [ "$CONTROL" = 1 ] && apart=
mkdir $T/alice; $apart "$FG" --home $C/users/alice mount $T/alice 2>$T/alice.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do mountpoint -q $T/alice && break; sleep .1; done; mountpoint -q $T/alice || exit 2
MOUNTS="$MOUNTS $T/alice $T"
py $(cat $C/nodes/*/pid) <<'PY'
def tell(what):
    for pid in sys.argv[1:]: os.kill(int(pid), what)
tell(signal.SIGSTOP)
child = subprocess.Popen(["stat", A + "/new"]); time.sleep(1); assert child.poll() is None; child.kill()
try: child.wait(20)
except subprocess.TimeoutExpired: pass
tell(signal.SIGCONT)
if child.returncode is None: bug("stat is still there 20 s after SIGKILL")
PY
