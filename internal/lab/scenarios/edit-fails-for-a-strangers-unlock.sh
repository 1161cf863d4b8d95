#!/usr/bin/env bash
# Alice edits a file, Bob rewrites it under --writeback, and Alice closes last. Neither has a lock, so she wins.
# But an unrelated program on her mount has locked another file meanwhile. CONTROL=1 leaves that out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --writeback
py <<'PY'
os.mkdir(B + "/d"); save(B + "/d/f", b"old old old old\n"); save(A + "/lock", b"")
os.fsync(os.open(B + "/d", os.O_RDONLY))
locker = subprocess.Popen(["sh", "-c", "read go && flock %s/lock true" % A], stdin=subprocess.PIPE)
fd = os.open(A + "/d/f", os.O_RDWR); os.write(fd, b"NEW")
locker.communicate(b"" if CONTROL else b"go\n")
for _ in range(30): save(B + "/d/warm", b"x"); os.listdir(B + "/d"); time.sleep(.02)
save(B + "/d/f", b"Bob\n"); os.fsync(os.open(B + "/d", os.O_RDONLY))
try: os.close(fd)
except OSError as e: bug("close failed:", e)
PY
