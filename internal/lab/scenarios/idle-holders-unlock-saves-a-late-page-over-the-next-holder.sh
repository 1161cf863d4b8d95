#!/usr/bin/env bash
# A worker's store to a mapping outlives an unlock, and Bob then edits that page under the lock. A program on Alice's mount, which has the file
# open but writes nothing, takes and releases the lock. Bob's edit must stay. CONTROL=1: it has the file open only to read.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/data", b"old old\n"); save(B + "/lock", b"")
def start(*command):
    p = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE); p.stdout.readline(); return p
idle = start(sys.executable, "-uc", "from calls import *\nf = open(A + '/data', 'r' if CONTROL else 'r+'); print(); input(); l = open(A + '/lock'); fcntl.flock(l, fcntl.LOCK_EX); fcntl.flock(l, fcntl.LOCK_UN)")
holder = start("flock", A + "/lock", "sh", "-c", "echo; read x")
worker = start(sys.executable, "-uc", "from calls import *\nm = mmap.mmap(os.open(A + '/data', os.O_RDWR), 0); m[:3] = b'NEW'; print(); input(); m.flush()")
holder.communicate(b"\n")
with open(B + "/lock") as lock: fcntl.flock(lock, fcntl.LOCK_EX); save(B + "/data", b"bob bob", "r+b")
idle.communicate(b"\n"); worker.communicate(b"\n")
if read(B + "/data") != b"bob bob\n": bug("the file holds", read(B + "/data"), "exit codes:", idle.returncode, worker.returncode)
PY
