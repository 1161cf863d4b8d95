#!/usr/bin/env bash
# A program links a file into its working directory. Another machine renames a directory above that, and removes the first name.
# The link must still open. CONTROL=1 leaves out the look at the old path.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; mkdir -p $T/alice/d/job/work && echo data >$T/alice/d/input || exit 2
python3 - $T <<'P'
import os, sys
A, B = sys.argv[1] + "/alice/d/", sys.argv[1] + "/bob/d/"
os.chdir(A + "job/work"); os.link(A + "input", "mine")
os.rename(B + "job", B + "running"); os.unlink(B + "input")
if not os.environ.get("CONTROL"): os.system(f"test -e {A}job")  # by another process, so that this one's lookups follow each other
try: open("mine").read()
except OSError as e: sys.exit(f"a file that exists: {e}")
P
