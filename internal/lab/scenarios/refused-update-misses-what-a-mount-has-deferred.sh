#!/usr/bin/env bash
# Alice's --writeback mount has deferred a new file and two removals, and stalls for well under a lease's term. Bob's commands would
# change nothing in the saved tree, but must act on hers: "rm" finds the file, "put --exclusive" gets the name, and "mkdir -p" makes the directory.
# CONTROL=1: he lists the directory first.
. "$(dirname "$0")/two.bash"
as alice mkdir -p /d/build && echo held | as alice put - /d/lock && as bob ls /d >/dev/null || exit 2
mount_as alice --writeback
py ${PIDS##* } $(cat $C/nodes/*/pid) <<'PY'
mount, *nodes = map(int, sys.argv[1:])
def tell_nodes(what):
    for pid in nodes: os.kill(pid, what)
def start(user, *args):
    return subprocess.Popen([os.environ["FG"], "--home", f"{T}/c/users/{user}", *args], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
for _ in range(30): save(A + "/d/warm", b"x"); os.listdir(A + "/d"); time.sleep(.02)
os.fsync(os.open(A + "/d", os.O_RDONLY)); os.listdir(A + "/d"); os.listdir(A + "/d/build")
tell_nodes(signal.SIGSTOP); timer = threading.Timer(1, tell_nodes, [signal.SIGCONT]); timer.start()
save(A + "/d/first", b"1"); time.sleep(.2)
save(A + "/d/new", b"2"); os.unlink(A + "/d/lock"); os.rmdir(A + "/d/build")
if not timer.is_alive(): sys.exit(77) # The machine is too busy for a lease.
timer.cancel(); os.kill(mount, signal.SIGSTOP); tell_nodes(signal.SIGCONT)
threading.Timer(.8, os.kill, [mount, signal.SIGCONT]).start()
if CONTROL: start("bob", "ls", "/d").wait()
commands = [("mkdir", "-p", "/d/build"), ("rm", "/d/new"), ("put", "--exclusive", "-", "/d/lock")]
wrong = [" ".join(c) + " has failed" for c, process in [(c, start("bob", *c)) for c in commands] if process.wait()]
os.fsync(os.open(A + "/d", os.O_RDONLY))
if not os.path.isdir(A + "/d/build"): wrong.append('there is no directory after "mkdir -p"')
if wrong: bug(wrong)
PY
