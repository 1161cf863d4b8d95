#!/usr/bin/env bash
# A reader has seen a log grow, so it must follow truncation too. It polls the log with pread from its start.
# CONTROL=1: no program on its mount has ever appended to the log.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"one\n", "wb" if CONTROL else "ab")
fd = os.open(A + "/log", os.O_RDONLY); assert os.read(fd, 99) == b"one\n"
save(B + "/log", b"two\n", "ab")
while not os.read(fd, 99): time.sleep(.05)
os.truncate(B + "/log", 0); save(B + "/log", b"three\nfour\nfive\n", "ab")
for _ in range(900):
    if os.pread(fd, 99, 0) == b"three\nfour\nfive\n": sys.exit(0)
    time.sleep(.1)
bug("after 90 s it still reads", os.pread(fd, 99, 0))
PY
