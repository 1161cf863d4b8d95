#!/usr/bin/env bash
# Alice has an unsaved write in one page of a file, and a mapping's dirty byte in another. Bob edits that second page under a lock.
# She then locks the file. All three changes must be saved.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"." * 8192); hers = os.open(A + "/f", os.O_RDWR); pages = mmap.mmap(hers, 0); pages[:]
os.pwrite(hers, b"w", 0); pages[5000:5001] = b"m"
his = os.open(B + "/f", os.O_RDWR); fcntl.flock(his, fcntl.LOCK_EX); os.pwrite(his, b"B", 5001); fcntl.flock(his, fcntl.LOCK_UN); os.close(his)
fcntl.flock(hers, fcntl.LOCK_EX); fcntl.flock(hers, fcntl.LOCK_UN); pages.flush()
got = read(B + "/f")
if got[:1] + got[5000:5002] != b"wmB": bug("the file holds", got[:1], got[5000:5002])
PY
