#!/bin/bash
# Alice appends records with O_SYNC, in one writev of 300 buffers each. Bob's appends must not land inside them. CONTROL=1: 200 buffers.
# See journal/anothers-append-lands-inside-one-writev.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
size = 200 if CONTROL else 300; save(A + "/log", b"bob\n"); reader = os.open(A + "/log", os.O_RDONLY); done = threading.Event()
def other():
    while not done.wait(.005): save(B + "/log", b"bob\n", "ab")
bob = threading.Thread(target=other); bob.start(); fd = os.open(A + "/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
for _ in range(60): assert os.writev(fd, [b"a"] * (size - 1) + [b"\n"]) == size
os.close(fd); done.set(); bob.join(); whole = read(B + "/log").count(b"a" * (size - 1) + b"\n")
if whole != 60: bug(60 - whole, "of 60 records have another machine's bytes inside")
PY
