#!/bin/bash
# Alice appends records with RWF_APPEND and RWF_SYNC, in one call of 300 buffers each. Bob's appends must neither land inside them nor cut them short.
# See journal/bugs/anothers-append-lands-inside-one-writev.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
record = [b"a"] * 299 + [b"\n"]; save(A + "/log", b"bob\n"); done = threading.Event()
def other():
    while not done.wait(.005): save(B + "/log", b"bob\n", "ab")
bob = threading.Thread(target=other); bob.start(); fd = os.open(A + "/log", os.O_WRONLY)
try:
    for _ in range(30): os.pwritev(fd, record, 0, os.RWF_APPEND | os.RWF_SYNC)
    os.close(fd)
except OSError as e: bug(e)
done.set(); bob.join(); whole = read(B + "/log").count(b"".join(record))
if whole != 30: bug(30 - whole, "of 30 records are torn")
PY
