#!/usr/bin/env bash
# Alice renames f to f.old and saves a new f. Only then does Bob open f for reading on a --stale mount, and call fchmod.
# That must not change f.old. CONTROL=1: chmod by path.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --stale 10s
py <<'PY'
save(A + "/f", b"old"); os.chmod(A + "/f", 0o644)
for _ in range(2): os.stat(B + "/f"); time.sleep(.1)
os.rename(A + "/f", A + "/f.old"); save(A + "/f", b"new")
try: os.chmod(B + "/f" if CONTROL else os.open(B + "/f", os.O_RDONLY), 0o600)
except OSError: pass
if os.stat(A + "/f.old").st_mode & 0o777 != 0o644: bug("a change to f, which was opened after the rename, went to f.old")
PY
