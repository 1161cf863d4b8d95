#!/bin/bash
# Alice creates a file and writes it. Bob, under a lock, then renames another file to that name. Her late close must not erase his file.
# CONTROL=1: the file exists before Alice opens it.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
if CONTROL: save(A + "/report", b"old")
bob = subprocess.Popen("read _; flock lock sh -c 'printf later | tee tmp >/dev/null && mv tmp report'", shell=True, cwd=B, stdin=subprocess.PIPE)
fd = os.open(A + "/report", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"earlier")
bob.communicate(b"\n"); assert bob.returncode == 0
try: os.close(fd)
except OSError: pass
if read(B + "/report") != b"later": bug("what Bob saved later, under a lock, was replaced by", read(B + "/report"))
PY
