#!/usr/bin/env bash
# A125 and mount.md (a rename saves the file first). A program writes a temporary file, runs a child process, renames the file
# into place and closes it. At a quota the rename should fail. But the child's close has already been refused, so the rename
# succeeds and puts an empty file in place of the good one. Cause: refuse in internal/access/mount/save.go detaches the node, so
# Rename (names.go) flushes a second node that has no draft, and does not look at its siblings. CONTROL=1: no child process.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; Q=$T/alice/q; mkdir $Q && echo good >$Q/file && as alice quota set --bytes 100000 /q >/dev/null || exit 2
python3 - $Q <<'PY' || exit 2
import os, subprocess, sys, tempfile
try:
    fd, name = tempfile.mkstemp(dir=sys.argv[1]); os.write(fd, b"x" * 200000)
    if os.environ.get("CONTROL") != "1": subprocess.run(["true"])
    os.rename(name, sys.argv[1] + "/file"); print("write and rename succeeded"); os.close(fd)
except OSError as e: print(e.strerror)
PY
as bob cat /q/file >$T/got || exit 2; [ "$(cat $T/got)" = good ] && exit 0
echo "the rename put $(wc -c <$T/got) bytes in place of the good file, though 200000 had been written"; exit 1
