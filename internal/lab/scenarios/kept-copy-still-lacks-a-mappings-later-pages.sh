#!/bin/bash
# The case of truncate-with-no-lookup-mixes-no-versions, many times: after the failed close, the copy in unsaved/ must
# have all of Alice's stores. With CONTROL=1 she calls msync in place of the truncation.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
PYTHONPATH=$(dirname "$0") python3 -B - <<'PY'
from calls import *
import glob
page, rounds = mmap.PAGESIZE, 30
for round in range(rounds):
    name = "/f%d" % round
    save(B + name, b"o" * 16 * page)
    fd = os.open(A + name, os.O_RDWR); memory = mmap.mmap(fd, 16 * page)
    for at in range(0, 16 * page, 2 * page): memory[at] = ord("A")
    save(B + name, b"n" * 16 * page)
    if CONTROL: must_refuse("msync", errno.EIO, memory.flush)
    else: must_refuse("truncate", errno.EIO, os.truncate, f"/proc/self/fd/{fd}", 16 * page - 1)
    memory.close(); must_refuse("close", errno.EIO, os.close, fd)
time.sleep(5)
stores = [read(copy).count(b"A") for copy in glob.glob(T + "/c/users/alice/unsaved/*/*-f*")]
if stores != [8] * rounds: bug("of 8 stores, the copies have", stores)
PY
