#!/usr/bin/env bash
# Alice renames f to f.old and saves a new f. After that, on Bob's --stale mount, one program rewrites f while another
# opens it to read. The rewrite must not land in f.old. CONTROL=1: no reader.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --stale 10s
py <<'PY'
def at(moment, work, path):
    pid = os.fork()
    if pid: return pid
    while time.monotonic() < moment: pass
    work(path); os._exit(0)
def write(path): fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(fd, b"bob"); os.close(fd)
def look(path): os.open(path, os.O_RDONLY); time.sleep(.05)
for i in range(40):
    f = "/f%d" % i; save(A + f, b"yesterday")
    for _ in range(2): os.stat(B + f); time.sleep(.1)
    os.rename(A + f, A + f + ".old"); save(A + f, b"today")
    moment = time.monotonic() + .02
    for pid in [at(moment, work, B + f) for work in ([write] if CONTROL else [write, look])]: assert os.waitpid(pid, 0)[1] == 0
    if read(A + f + ".old") != b"yesterday": bug("in round", i, "f.old holds", read(A + f + ".old"), "and f holds", read(A + f))
PY
