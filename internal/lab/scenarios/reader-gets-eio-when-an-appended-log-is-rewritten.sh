#!/bin/bash
# On one mount, one program appends to a log, one rewrites it, and some read it. No read may fail.
# CONTROL=1: the rewriter calls ftruncate instead of opening with O_TRUNC.
. "$(dirname "$0")/two.bash"
mount_as alice
py <<'PY'
import random
os.mkdir(A + "/d"); log = A + "/d/log"; save(log, b""); found = T + "/found"
def append():
    with open(log, "ab", 0) as f:
        for _ in range(20): f.write(b"x" * random.choice([50, 50, 400, 5000]))
def rewrite():
    fd = os.open(log, os.O_WRONLY | (0 if CONTROL else os.O_TRUNC))
    if CONTROL: os.ftruncate(fd, 0)
    os.write(fd, b"y" * random.choice([100, 9000])); os.close(fd)
def look():
    try: read(log)
    except OSError as e: save(found, f"a read failed: {e}".encode())
end = time.time() + 45; children = []
for step in append, rewrite, look, look, look:
    children.append(os.fork())
    if children[-1] == 0:
        while time.time() < end and not os.path.exists(found): step()
        os._exit(0)
failed = [os.waitpid(child, 0)[1] for child in children]
if os.path.exists(found): bug(read(found).decode())
assert not any(failed)
PY
