#!/usr/bin/env bash
# Under --stale, a directory that another machine renames within its parent must keep its inode, and so its lock.
# CONTROL=1 leaves --stale out.
. "$(dirname "$0")/two.bash"
stale=--stale=5s; [ "$CONTROL" = 1 ] && stale=
mount_as alice $stale; mount_as bob
py <<'PY'
os.mkdir(A + "/d"); time.sleep(1.5); os.listdir(A)  # so that it reads from a view again
fcntl.flock(os.open(A + "/d", os.O_RDONLY), fcntl.LOCK_EX)
os.rename(B + "/d", B + "/e")
try: fcntl.flock(os.open(A + "/e", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB); bug("the lock has two holders")
except BlockingIOError: pass
PY
