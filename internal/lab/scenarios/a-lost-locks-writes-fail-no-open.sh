#!/usr/bin/env bash
# A holder on Alice's mount has unsaved writes when it loses its lock, and Bob edits the file. Those writes can never be saved,
# so a new open there must show his version, and the holder must hear of its loss.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/f", b"old old"); fd = os.open(A + "/f", os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b"AAA", 0)
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/f", "r+b") as f: fcntl.flock(f, fcntl.LOCK_EX); os.pwrite(f.fileno(), b"bob", 4)
os.kill(int(sys.argv[1]), signal.SIGCONT)
must_refuse("a change after the loss", errno.EIO, os.mkdir, A + "/d")
try: seen = read(A + "/f")
except OSError as e: seen = e
if seen != b"old bob": bug("a new open gives", seen)
must_refuse("the holder's fsync", errno.EIO, os.fsync, fd)
PY
