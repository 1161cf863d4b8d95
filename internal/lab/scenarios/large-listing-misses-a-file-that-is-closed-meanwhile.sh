#!/bin/bash
# On a --writeback mount, one program has a new file open in a directory of over 1,024 entries, and closes it while another lists
# the directory. The file exists before, during and after the listing, which must have it. With CONTROL=1 it is closed afterwards.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mkdir $T/alice/d
PYTHONPATH=$(dirname "$0") python3 -B - <<'PY'
from calls import *
for i in range(1100): save(A + "/d/%d" % i, b"")
for round in range(50 if CONTROL else 300):
    name, names = "new%d" % round, []
    fd = os.open(A + "/d/" + name, os.O_WRONLY | os.O_CREAT); os.write(fd, b"x")
    assert name in os.listdir(A + "/d")
    for i in range(5): save(A + "/d/%d" % i, b"a build goes on")
    lister = threading.Thread(target=lambda: names.extend(os.listdir(A + "/d"))); lister.start()
    lister.join(None if CONTROL else round % 10 / 1000)
    os.close(fd); lister.join()
    if name not in names: bug("listing", round + 1, "lacks a file that was there all the time")
PY
