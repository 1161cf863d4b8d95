#!/usr/bin/env bash
# Under a lock file, a child of Bob's holder rewrites a counter. Alice then takes the lock, marks the file through a descriptor that she
# has kept, and syncs. Her mark must not bring the old count back: a call must fail, and her bytes be kept. CONTROL=1: she opens the file anew.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import glob
save(B + "/f", b"0 idle"); fd = os.open(A + "/f", os.O_RDWR)
subprocess.run(["flock", B + "/lock", "sh", "-c", f"printf '1 idle' | tee {B}/f >/dev/null"], check=True)
lock = os.open(A + "/lock", os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)
if CONTROL: fd = os.open(A + "/f", os.O_RDWR)
os.pwrite(fd, b"busy", 2)
try: os.fsync(fd); want = b"1 busy"
except OSError:
    want = b"1 idle"
    if b"0 busy" not in map(read, glob.glob(T + "/c/users/alice/unsaved/*/*-f")): bug("her bytes were not kept")
if (read(A + "/f"), read(B + "/f")) != (want, want): bug("the file holds", read(B + "/f"))
PY
