#!/usr/bin/env bash
# The mount runs in a PID namespace of its own, as in a container, and a program outside gets a harmless signal while the servers
# are slow. Neither its open with O_EXCL nor its append with O_SYNC may fail. CONTROL=1: the mount shares the program's PID namespace.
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
    for _ in range(60): os.listdir("."); time.sleep(.05)  # so that it has a lease, and the lookups need no server
    tell(signal.SIGSTOP); resume = threading.Timer(.8, tell, [signal.SIGCONT]); resume.start()
    threading.Timer(.3, signal.pthread_kill, [threading.get_ident(), signal.SIGCHLD]).start()
    try: call()
    except OSError as e: return errno.errorcode[e.errno]
    finally: resume.join()
os.mkdir(A + "/d"); os.chdir(A + "/d"); save("log", b"")
claim = slowly(lambda: os.close(os.open("lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)))
log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
append = slowly(lambda: os.write(log, b"pay\n"))
if append: os.write(log, b"pay\n")
os.close(log); text = read(B + "/d/log")
if claim or append: bug(f"after SIGCHLD the only O_EXCL open got {claim}, an append got {append}, and with its retry the log is", text)
PY
