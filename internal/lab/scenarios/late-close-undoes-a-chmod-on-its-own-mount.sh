#!/usr/bin/env bash
# A program of Alice's rewrites a file and sets its mode. Bob saves the file. Alice then runs chmod 600 and sets its
# time, and the program closes it. Hers were the last such calls, so they must stand. CONTROL=1 leaves Bob out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"old\n")
fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); os.fchmod(fd, 0o666); os.write(fd, b"Alice\n")
if not CONTROL: save(B + "/f", b"Bob\n")
os.chmod(A + "/f", 0o600); os.utime(A + "/f", (5, 5)); os.close(fd)
found = os.stat(B + "/f")
if (found.st_mode & 0o777, found.st_mtime) != (0o600, 5): bug("the mode is", oct(found.st_mode), "and the time", found.st_mtime)
PY
