#!/usr/bin/env bash
# The mount runs in a PID namespace of its own, as in a container, and a program outside gets a harmless signal while the servers
# are slow. Neither its stat nor its open may fail. CONTROL=1: the mount shares the program's PID namespace.
. "$(dirname "$0")/two.bash"
mount --make-rprivate / && mount --bind $T $T && mount --make-shared $T || exit 2
apart="unshare --pid --kill-child --mount --propagation unchanged --mount-proc"; [ "$CONTROL" = 1 ] && apart=
mkdir $T/alice; $apart "$FG" --home $C/users/alice mount $T/alice 2>$T/alice.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do mountpoint -q $T/alice && break; sleep .1; done; mountpoint -q $T/alice || exit 2
mount_as bob; MOUNTS="$MOUNTS $T/alice $T"
py $(cat $C/nodes/*/pid) <<'PY'
nodes = list(map(int, sys.argv[1:])); signal.signal(signal.SIGCHLD, lambda *_: None); signal.siginterrupt(signal.SIGCHLD, False)
def tell(what):
    for pid in nodes: os.kill(pid, what)
def slowly(call):
    tell(signal.SIGSTOP); resume = threading.Timer(.8, tell, [signal.SIGCONT]); resume.start()
    threading.Timer(.3, signal.pthread_kill, [threading.get_ident(), signal.SIGCHLD]).start()
    try: call()
    except OSError as e: return errno.errorcode[e.errno]
    finally: resume.join()
import ctypes
save(B + "/f", b"text"); libc = ctypes.CDLL(None, use_errno=True) # Python would repeat an interrupted call.
def checked(result):
    if result < 0: raise OSError(ctypes.get_errno(), "")
looked = slowly(lambda: os.stat(A + "/f"))
opened = slowly(lambda: checked(libc.open(f"{A}/f".encode(), os.O_RDONLY)))
if looked or opened: bug(f"after SIGCHLD a stat got {looked}, and an open {opened}")
PY
