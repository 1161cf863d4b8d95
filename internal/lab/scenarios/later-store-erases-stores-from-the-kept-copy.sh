#!/bin/bash
# Alice has stored to a mapping, Bob saves the file, and her close fails. The copy in unsaved/ has her stores.
# She then stores one more byte in the same page. Some copy must still have the earlier ones. CONTROL=1 leaves that byte out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
PYTHONPATH=$(dirname "$0") python3 -B - <<'PY'
from calls import *
import glob
def copies():
    time.sleep(1); return [read(copy) for copy in glob.glob(T + "/c/users/alice/unsaved/*/*-f")]
save(B + "/f", b"o" * 4096)
fd = os.open(A + "/f", os.O_RDWR); memory = mmap.mmap(fd, 4096)
memory[:12] = b"Alice's work"
save(B + "/f", b"n" * 4096)
must_refuse("close", errno.EIO, os.close, fd)
assert copies()[0].startswith(b"Alice's work")
if not CONTROL: memory[20] = ord("!")
memory.close()
if not any(copy.startswith(b"Alice's work") for copy in copies()): bug("her work is gone from unsaved/, which has", [copy[:24] for copy in copies()])
PY
