#!/usr/bin/env bash
# A program outside the mount's PID namespace gets SIGCHLD while its mkdir waits out an outage of 12 s. The mount cannot tell that from SIGKILL,
# so the call may end early, but must have changed nothing. Otherwise it must be refused.
. "$(dirname "$0")/apart.bash"
py $(cat $C/nodes/*/pid) <<'PY'
def tell(what):
    for pid in sys.argv[1:]: os.kill(int(pid), what)
signal.signal(signal.SIGCHLD, lambda *_: None); signal.siginterrupt(signal.SIGCHLD, False)
tell(signal.SIGSTOP); resume = threading.Timer(12, tell, [signal.SIGCONT]); resume.start()
threading.Timer(.5, signal.pthread_kill, [threading.get_ident(), signal.SIGCHLD]).start()
try: os.mkdir(A + "/new"); bug("the call has succeeded")
except (InterruptedError, PermissionError): resume.join()
must_refuse("a second mkdir", errno.EACCES, os.mkdir, A + "/new")
if os.listdir(B): bug("a call that failed has made", os.listdir(B))
PY
