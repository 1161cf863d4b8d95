#!/bin/bash
# Alice stores a byte through a mapping, and an unrelated program on her mount releases a lock on another file. Bob edits another
# byte of that page. She then locks the file, which must show his edit, and keep both. CONTROL=1 leaves that program out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
save(A + "/d/other", b""); wrong = []
for bob_locks in False, True:
    stranger = subprocess.Popen(["sh", "-c", "read _ || exit; exec 3<$0; flock 3; flock -u 3", A + "/d/other"], stdin=subprocess.PIPE)
    name = "/d/f%d" % bob_locks
    save(A + name, b"----"); fd = os.open(A + name, os.O_RDWR); m = mmap.mmap(fd, 4); m[0:1] = b"A"
    stranger.communicate(b"" if CONTROL else b"\n")
    bobs = os.open(B + name, os.O_RDWR)
    if bob_locks: fcntl.lockf(bobs, fcntl.LOCK_EX, 1, 3)
    os.pwrite(bobs, b"B", 3); os.close(bobs)
    shown = error = None
    try: fcntl.lockf(fd, fcntl.LOCK_EX); shown = m[:]; fcntl.lockf(fd, fcntl.LOCK_UN); m.flush()
    except OSError as e: error = e
    if error or read(B + name) != b"A--B": wrong.append(f"Bob locks: {bob_locks}, her lock shows {shown}, error {error}, saved {read(B + name)};")
if wrong: bug(*wrong)
PY
