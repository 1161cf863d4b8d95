#!/bin/bash
# Alice keeps a file open, and Bob edits it under a lock file. She then takes it, and her child writes. Before she lets go, an
# unrelated program on her mount releases a lock on another file. The write must be saved. CONTROL=1 leaves that program out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
for name in "lock", "other": save(A + "/d/" + name, b"")
stranger = subprocess.Popen(["sh", "-c", "read _ || exit; exec 3<$0; flock 3; flock -u 3", A + "/d/other"], stdin=subprocess.PIPE)
def lock(path):
    fd = os.open(path, os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_EX); return fd
save(A + "/d/f", b"0000"); fd = os.open(A + "/d/f", os.O_RDWR)
held = lock(B + "/d/lock"); save(B + "/d/f", b"1111", "r+b"); os.close(held)
held = lock(A + "/d/lock")
child = subprocess.Popen([sys.executable, "-uc", f"import os; os.pwrite({fd}, b'2222', 0); print(); os.read(0, 1)"], pass_fds=[fd], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert child.stdout.readline()
stranger.communicate(b"" if CONTROL else b"\n")
try: fcntl.lockf(held, fcntl.LOCK_UN); os.close(fd)
except OSError as e: bug(e, read(B + "/d/f"))
if read(B + "/d/f") != b"2222": bug(read(B + "/d/f"))
PY
