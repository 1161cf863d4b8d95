#!/usr/bin/env bash
# Bob has d open on a --stale mount. Alice renames it to e, and makes a new d, which Bob removes.
# His descriptor must not show the renamed directory as removed and empty. CONTROL=1: no rmdir.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --stale 10s
py <<'PY'
os.mkdir(A + "/d"); save(A + "/d/kept", b"x")
for _ in range(2): os.stat(B + "/d"); time.sleep(.1)
fd = os.open(B + "/d", os.O_RDONLY); os.rename(A + "/d", A + "/e"); os.mkdir(A + "/d")
if not CONTROL: os.rmdir(B + "/d")
try: listed = os.listdir(fd)
except OSError: sys.exit()
if listed != ["kept"]: bug("a directory that holds", os.listdir(A + "/e"), "was listed as", listed)
PY
