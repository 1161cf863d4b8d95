#!/bin/bash
# Alice is writing at a large file's end without O_APPEND, and Bob appends. A program on her mount reads the first line, with
# the fstat that stdio makes. Her next write must succeed. CONTROL=1 leaves that program out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
reader = subprocess.Popen(["sh", "-c", "read _ && sed 1q $0 >/dev/null", A + "/d/f"], stdin=subprocess.PIPE)
save(A + "/d/f", b"line\n" * 600000)
fd = os.open(A + "/d/f", os.O_WRONLY); os.lseek(fd, 0, os.SEEK_END); os.write(fd, b"first half,")
save(B + "/d/f", b"bob;", "ab")
reader.communicate(b"" if CONTROL else b"\n")
try: os.write(fd, b"second half;"); os.close(fd)
except OSError as e: bug(e, "and the file ends with", read(B + "/d/f")[-20:])
if not read(B + "/d/f").endswith(b"\nbob;first half,second half;"): bug(read(B + "/d/f")[-40:])
PY
