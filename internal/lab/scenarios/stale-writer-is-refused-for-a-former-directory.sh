#!/usr/bin/env bash
# Another machine replaces a directory by a file. A writer on a --stale mount must be able to open that.
. "$(dirname "$0")/two.bash"
mount_as alice; mkdir $T/alice/x || exit 2; mount_as bob --stale 10s
py <<'PY'
os.stat(B + "/x"); os.rmdir(A + "/x"); save(A + "/x", b"old")
try: save(B + "/x", b"new", "ab")
except IsADirectoryError: bug("the open failed with EISDIR")
PY
