#!/bin/bash
# Bob opens a file before and after alice's edit, locks it, and writes through both descriptors. Nobody else saves
# meanwhile, so both writes must be saved. CONTROL=1 leaves her edit out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/d/f $T/bob/d/f "${CONTROL:-}" <<'PY'
import fcntl, os, sys
alice, bob, control = sys.argv[1:]
def save(text):
    with open(alice, "w") as f:
        f.write(text)
save("1111")
first = os.open(bob, os.O_RDWR)
if not control:
    save("2222")
second = os.open(bob, os.O_RDWR)
fcntl.flock(first, fcntl.LOCK_EX)
os.pwrite(first, b"aaaaaaaa", 0)
try:
    os.pwrite(second, b"bb", 4)
    fcntl.flock(first, fcntl.LOCK_UN)
    os.close(first); os.close(second)
except OSError as failure:
    sys.exit(f"THE BUG SHOWED: {failure}")
if open(alice).read() != "aaaabbaa": sys.exit("THE BUG SHOWED: a write is lost")
PY
