#!/bin/bash
# A program writes a temporary file, runs a child, renames the file into place and closes it. At a quota the good file must stay.
# CONTROL=1: no child process.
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
