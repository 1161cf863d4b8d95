#!/usr/bin/env bash
# A129, A147. Bob has d open on a --stale mount. Alice renames it to e, and makes a new d, which Bob removes. His descriptor now shows
# the renamed directory as removed and empty, with no error, though it has a file.
# Cause: unlinked in internal/access/mount/link.go buries the node that the view gave for the name. CONTROL=1: no rmdir.
# Open bug: expected to fail.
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
