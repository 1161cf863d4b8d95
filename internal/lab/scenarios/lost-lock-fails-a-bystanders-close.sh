#!/bin/bash
# One program on Alice's mount loses a lock while two others, which have nothing to do with that, are writing files. One
# began before the lock was taken. Each file is saved, or its close fails and it has a copy in unsaved/.
# See journal/bugs/a-lost-lock-drops-a-bystanders-writes.md.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE $C/users/alice <<'PY'
import glob
# The holder starts first, so that it inherits no descriptor.
holder = subprocess.Popen(["sh", "-c", "read _; flock $0 sh -c 'echo; read _'", A + "/lock"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
def begin(name):
    fd = os.open(f"{A}/{name}", os.O_WRONLY | os.O_CREAT | os.O_EXCL); os.write(fd, b"a day's work " + name.encode())
    return fd
def end(name, fd):
    try: os.close(fd); places = [f"{B}/{name}"]
    except OSError: places = glob.glob(sys.argv[2] + "/unsaved/*/*-" + name)
    if b"a day's work " + name.encode() not in map(read, places): bug(f"the writes from {name} were dropped")
early = begin("before")
holder.stdin.write(b"\n"); holder.stdout.readline()
late = begin("meanwhile")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT)
end("before", early)
holder.communicate(b"\n")
end("meanwhile", late)
PY
