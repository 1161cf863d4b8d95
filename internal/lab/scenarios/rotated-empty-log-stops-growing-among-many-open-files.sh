#!/usr/bin/env bash
# Alice has twenty files open, and an empty log. Bob rotates the log, puts an empty one in its place, and appends to the old one.
# Her descriptor must grow for sendfile too. CONTROL=1: she has only the log open.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
for i in range(20): save(f"{B}/d/{i}", b"x")
save(B + "/d/log", b"")
others = [os.open(f"{A}/d/{i}", os.O_RDONLY) for i in range(0 if CONTROL else 20)]
log, pipe = os.open(A + "/d/log", os.O_RDONLY), os.pipe()
time.sleep(2) # The looks are then a second apart.
save(B + "/d/next", b""); os.rename(B + "/d/log", B + "/d/log.1"); os.rename(B + "/d/next", B + "/d/log")
save(B + "/d/log.1", b"late\n", "ab")
for _ in range(200):
    if os.sendfile(pipe[1], log, 0, 100): break
    time.sleep(.1)
else: bug("the log has not grown")
PY
