#!/usr/bin/env bash
# Another machine moves a program's working directory. Linux asks no file system about "..", so that stays the former parent, which is a limit in spec/posix.md.
# Names in the directory must follow it, and once the program has entered it by its new path, so must ".." and getcwd.
# See journal/bugs/dot-dot-reaches-no-mount.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob; mkdir -p $T/bob/{old/job,new} || exit 2
py <<'PY'
for parent in "old", "new": save(f"{B}/{parent}/name", parent.encode())
os.chdir(A + "/old/job"); os.rename(B + "/old/job", B + "/new/job")
save("made", b"here")
if read(B + "/new/job/made") != b"here" or os.listdir(B + "/old") != ["name"]: bug("a new file has not followed its directory")
os.chdir(A + "/new/job")
found = read("../name"), os.getcwd()
if found != (b"new", A + "/new/job"): bug("the parent and the path are", found)
PY
