#!/usr/bin/env bash
# A private file is bound over a shared one in Alice's working directory. Bob renames that directory, and a
# program of hers looks for its old name. Her next write must not go to everybody.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 60 python3 - $T <<'P'
import os, subprocess, sys
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
A = sys.argv[1] + "/alice/"; B = sys.argv[1] + "/bob/"; private = sys.argv[1] + "/private"
def save(path, data):
    with open(path, "wb") as f: f.write(data)
os.mkdir(A + "old"); os.chdir(A + "old"); save("f", b"shared"); save(private, b"private")
subprocess.run(["mount", "--bind", private, "f"], check=True)
os.rename(B + "old", B + "new"); os.path.exists(A + "old")
save("f", b"secret")
found = open(B + "new/f", "rb").read()
print("Bob reads", found); sys.exit(int(found != b"shared"))
P
