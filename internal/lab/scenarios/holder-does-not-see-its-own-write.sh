#!/usr/bin/env bash
# Two machines edit a file in turn, under one lock file. Alice keeps her descriptor open. Under the lock she writes,
# and reads the file by its name, which must show that write. CONTROL=1 leaves Bob's earlier turn out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"0123456789"); fd = os.open(A + "/f", os.O_RDWR)
if not CONTROL:
    with open(B + "/lock", "a") as lock: fcntl.flock(lock, fcntl.LOCK_EX); save(B + "/f", b"B", "r+b")
with open(A + "/lock", "a") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX); os.pwrite(fd, b"A", 9); seen = read(A + "/f")
if not seen.endswith(b"A"): bug("after her own write of A she read", seen)
PY
