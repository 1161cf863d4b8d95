#!/usr/bin/env bash
# A program on Alice's mount has created a file and still has it open. Bob moves its directory to another parent. At the new path
# her mount must list the file, and refuse O_EXCL for its name. CONTROL=1: Bob renames the directory within its parent.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
os.makedirs(A + "/x/d"); os.mkdir(A + "/y"); to = "/x/e" if CONTROL else "/y/d"
fd = os.open(A + "/x/d/f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"first")
os.rename(B + "/x/d", B + to); listed = os.listdir(A + to)
try: save(A + to + "/f", b"second", "xb"); created = True
except FileExistsError: created = False
os.close(fd)
if created or listed != ["f"]: bug("the mount listed", listed, "O_EXCL succeeded:", created, "and the file ends as", read(B + to + "/f"))
PY
