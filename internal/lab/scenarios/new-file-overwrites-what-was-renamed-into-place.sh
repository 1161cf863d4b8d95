#!/usr/bin/env bash
# A144. Alice creates a file with O_TRUNC and writes it. Later Bob, under "flock lock", writes a temporary file and renames it to that name.
# Alice's late close erases his file and succeeds. On a disk his file stays, and by the table in docs/mount.md her close fails with EIO.
# Cause: findFencedWrite in internal/access/mount/merge.go counts a rename only if cut.of has the newest ID, and a new file's cut has none.
# CONTROL=1: the file exists before Alice opens it.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
if CONTROL: save(A + "/report", b"old")
bob = subprocess.Popen("read _; flock lock sh -c 'printf later | tee tmp >/dev/null && mv tmp report'", shell=True, cwd=B, stdin=subprocess.PIPE)
fd = os.open(A + "/report", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"earlier")
bob.communicate(b"\n"); assert bob.returncode == 0
try: os.close(fd)
except OSError: pass
if read(B + "/report") != b"later": bug("what Bob saved later, under a lock, was replaced by", read(B + "/report"))
PY
