#!/usr/bin/env bash
# Another machine moves a program's working directory. ".." must then be the new parent, and getcwd the new path.
# See journal/bugs/dot-dot-reaches-no-mount.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob; mkdir -p $T/bob/{old/work,new} || exit 2
py <<'PY'
for parent in "old", "new": save(f"{B}/{parent}/name", parent.encode())
os.chdir(A + "/old/work"); os.rename(B + "/old/work", B + "/new/work")
found = read("../name"), os.getcwd()
if found != (b"new", A + "/new/work"): bug("the parent and the path are", found)
PY
