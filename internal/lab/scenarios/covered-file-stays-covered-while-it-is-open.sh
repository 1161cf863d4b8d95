#!/usr/bin/env bash
# A private file is bound over a shared one that a program on Alice's machine still has open, as when a
# container covers a file that an editor shows. Bob edits it. Her next write must not go to everybody.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import os, subprocess, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/f"; B = sys.argv[1] + "/bob/f"; private = sys.argv[1] + "/private"
def save(path, data):
    with open(path, "wb") as f: f.write(data)
save(A, b"shared"); save(private, b"private")
reader = os.open(A, os.O_RDONLY)
subprocess.run(["mount", "--bind", private, A], check=True)
save(B, b"edited by Bob")
save(A, b"secret")
found = open(B, "rb").read()
print("Bob reads", found); sys.exit(int(found != b"edited by Bob"))
P
