#!/usr/bin/env bash
# The root has no entry, so setxattr on the mounted folder must not succeed without saving anything. CONTROL=1 sets it on a directory below.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
os.mkdir(A + "/d"); at = "/d" if CONTROL else "/"
try: os.setxattr(A + at, "user.tag", b"kept")
except OSError: sys.exit(0)
if "user.tag" not in os.listxattr(B + at): bug("setxattr succeeded, and another mount does not have the attribute")
PY
