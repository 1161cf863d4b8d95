#!/usr/bin/env bash
# A program on Alice's machine resolves two names, as realpath does. Bob then renames both files. Later, with nothing
# racing, the program renames one onto the other by their new names. That must succeed. CONTROL=1: it resolves nothing.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import ctypes
for name in "ab":
    save(B + "/" + name, name.encode())
    if not CONTROL: assert ctypes.CDLL(None).realpath((A + "/" + name).encode(), None)
os.rename(B + "/a", B + "/c"); os.rename(B + "/b", B + "/d")
try: os.rename(A + "/c", A + "/d")
except OSError as e: bug("the rename failed:", e.strerror)
if os.listdir(B) != ["d"] or read(B + "/d") != b"a": bug("the rename left", os.listdir(B))
PY
