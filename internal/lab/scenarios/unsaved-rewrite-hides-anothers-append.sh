#!/bin/bash
# A program on Alice's mount has begun to rewrite a log. A new open there cannot show what Bob appends, and must fail until the program has called fsync.
# Another program's stat must count both.
# See journal/bugs/unsaved-rewrite-hides-anothers-append.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
other = subprocess.Popen(["sh", "-c", f"read _; stat -c %s {A}/log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
save(A + "/log", b"yesterday\n"); fd = os.open(A + "/log", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"alice\n")
save(B + "/log", b"bob\n", "ab"); save(B + "/done", b"yes")
assert read(A + "/done") == b"yes"
must_refuse("an open", errno.ESTALE, read, A + "/log")
sizes = int(other.communicate(b"\n")[0]), os.fstat(fd).st_size, os.lseek(fd, 0, os.SEEK_END)
if sizes != (10, 6, 6): bug("stat, and the writer's fstat and lseek, give", sizes)
os.fsync(fd)
if read(A + "/log") != b"alice\nbob\n": bug("after the fsync a new open read", read(A + "/log"))
PY
