#!/usr/bin/env bash
# A147. Alice renames f to f.old and saves a new f. Only then does Bob open f for reading on a --stale mount, and call fchmod.
# That succeeds, and changes f.old. futimens and fsetxattr take the same way.
# Cause: only locks look at a handle's "unconfirmed" (internal/access/mount/stale.go); relocateByPath follows any open file. CONTROL=1: chmod by path.
# Open bug: expected to fail.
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
