#!/usr/bin/env bash
# Alice has rewritten a file, and has yet to close it. An unrelated program on her mount takes and releases a lock on another file.
# Bob, under --writeback, changes one byte of the old text in place. Alice's fsync and close must save her text, or fail.
# CONTROL=1 leaves the unrelated lock out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --writeback
py <<'PY'
os.mkdir(B + "/d"); save(B + "/d/f", b"old old old old\n"); save(A + "/lock", b"")
os.fsync(os.open(B + "/d", os.O_RDONLY))
locker = subprocess.Popen(["sh", "-c", "read go && flock %s/lock true" % A], stdin=subprocess.PIPE)
fd = os.open(A + "/d/f", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"Alice's whole new text\n")
locker.communicate(b"" if CONTROL else b"go\n")
for _ in range(30): save(B + "/d/warm", b"x"); os.listdir(B + "/d"); time.sleep(.02)
save(B + "/d/f", b"O", "r+b"); os.fsync(os.open(B + "/d", os.O_RDONLY))
try: os.fsync(fd); os.close(fd)
except OSError as e: print("Alice was told:", e); os._exit(0)
if b"whole new text" not in read(B + "/d/f"): bug("fsync and close succeeded, and the file holds", read(B + "/d/f"))
PY
