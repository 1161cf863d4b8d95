#!/usr/bin/env bash
# A mount has 64 descriptors, and 300 large files are being written through it. All must be saved.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; prlimit --pid ${PIDS##* } --nofile=64:64 && mkdir $T/alice/parts $T/want || exit 2
timeout -s KILL 200 python3 - $T <<'P' || exit 1
import os, sys
files = [open(f"{sys.argv[1]}/{top}/{i}", "wb", 0) for i in range(300) for top in ("alice/parts", "want")]
text = os.urandom(300000)
for i, f in enumerate(files): assert f.write(b"%6d" % (i // 2) + text) == len(text) + 6
for f in files: f.close()
P
as bob get -r /parts $T/got >/dev/null 2>&1 && diff -rq $T/want $T/got || exit 1
