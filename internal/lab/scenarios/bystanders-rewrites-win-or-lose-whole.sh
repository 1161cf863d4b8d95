#!/bin/bash
# Two rewrites overlap, while only unrelated programs hold locks. No call fails, and the last to close wins, also against put.
# But one that was written before an unlock on its mount does not replace what is saved after that: both may work for the holders.
# See journal/rewrite-fails-for-a-strangers-lock.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
from concurrent.futures import ProcessPoolExecutor
import glob, multiprocessing
def take(root):
    global held
    held = open(root + "/lock"); fcntl.flock(held, fcntl.LOCK_EX)
def release(): fcntl.flock(held, fcntl.LOCK_UN); held.close()
def put(name): subprocess.run([os.environ["FG"], "--home", T + "/c/users/bob", "put", "-", name], input=b"Bob's text", check=True)
def write(name): save(B + name, b"Bob's text")
def begin(name):
    if not name.startswith("/new"): save(A + name, b"old")
    return os.open(A + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
def end(fd, name, want):
    try: os.close(fd)
    except OSError as e: bug(name, e)
    if {read(A + name), read(B + name)} != {want}: bug(name, "holds", read(A + name), "and", read(B + name))
# Both start now, since a later child would close Alice's descriptor.
pools = [ProcessPoolExecutor(1, multiprocessing.get_context("fork")) for _ in range(2)]
def stranger(*call): pools[0].submit(*call).result()
def bob(*call): pools[1].submit(*call).result()
stranger(os.getpid); bob(os.getpid); save(A + "/lock", b"")

for name, rewrite in ("/written", write), ("/put", put), ("/new", write):
    fd = begin(name); os.write(fd, b"Alice")
    stranger(take, B); bob(rewrite, name); stranger(release)
    end(fd, name, b"Alice")

    name += "-before"; fd = begin(name)
    stranger(take, A); os.write(fd, b"Alice"); stranger(release)
    stranger(take, B); bob(rewrite, name); stranger(release)
    end(fd, name, b"Bob's text")

    name += "-and-after"; fd = begin(name)
    stranger(take, B); bob(rewrite, name); stranger(release)
    stranger(take, A); os.write(fd, b"Alice"); stranger(release)
    end(fd, name, b"Alice")

fd = begin("/rest")
stranger(take, A); os.write(fd, b"Alice"); os.fchmod(fd, 0o600); stranger(release)
stranger(take, B); bob(write, "/rest"); stranger(release)
os.fsync(fd)
for offset in 0, 5:
    try: os.pwrite(fd, b"!", offset); bug("the rest of a rewrite that had lost was accepted")
    except OSError: pass
end(fd, "/rest", b"Bob's text")
if os.stat(B + "/rest").st_mode & 0o777 != 0o600: bug("the mode was lost")
if [read(copy) for copy in glob.glob(T + "/c/users/alice/unsaved/*/*-rest")] != [b"Alice"]: bug("the rewrite that lost was not kept")
PY
