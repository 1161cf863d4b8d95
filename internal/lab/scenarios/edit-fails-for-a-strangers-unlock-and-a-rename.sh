#!/usr/bin/env bash
# Alice edits a file. Bob rewrites it and renames its directory, and Alice closes last. Neither has a lock, so she wins.
# But an unrelated program on her mount has locked another file meanwhile. CONTROL=1 leaves that out. FILE=1 renames the file.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
os.mkdir(B + "/d"); save(B + "/d/f", b"old old old old\n"); save(A + "/lock", b"")
locker = subprocess.Popen(["sh", "-c", "read go && flock %s/lock true" % A], stdin=subprocess.PIPE)
fd = os.open(A + "/d/f", os.O_RDWR); os.write(fd, b"NEW")
locker.communicate(b"" if CONTROL else b"go\n"); time.sleep(.5)
save(B + "/d/f", b"Bob\n")
if os.environ.get("FILE"): os.rename(B + "/d/f", B + "/d/g")
else: os.rename(B + "/d", B + "/e")
try: os.close(fd)
except OSError as e: bug("close failed:", e)
PY
