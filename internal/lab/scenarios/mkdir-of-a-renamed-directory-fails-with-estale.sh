#!/usr/bin/env bash
# A program's mkdir or symlink has found a name taken. Another machine renames that entry. The same call for the new name must give EEXIST.
# CONTROL=1 leaves the first call out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; mkdir -p $T/bob/d/new || exit 2
python3 - $T <<'P'
import os, sys
A, B = sys.argv[1] + "/alice/d/", sys.argv[1] + "/bob/d/"
def ensure(path):
    try: os.mkdir(path)
    except FileExistsError: pass
    except OSError as e: sys.exit(f"mkdir of a directory that exists: {e}")
if not os.environ.get("CONTROL"): ensure(A + "new")
os.rename(B + "new", B + "current")
ensure(A + "current")
os.chdir(A); ensure("current")  # Now no other lookup comes between the two.
os.system(f"mv {B}current {B}last")
ensure("last")
P
