#!/bin/bash
# Alice keeps a file mapped, and Bob edits it under a lock file. She then takes that lock, stores a record and calls msync.
# In between an unrelated program on her mount releases a lock on another file. Her record must be saved whole.
# CONTROL=1 leaves that program out.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2
mount_as alice; mount_as bob
py <<'PY'
for name in "lock", "other": save(A + "/d/" + name, b"")
def lock(path):
    fd = os.open(path, os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_EX); return fd
wrong = []
for name, bobs, hers in ("/d/f", b"0900", b"0042"), ("/d/g", b"1111", b"2222"):
    save(A + name, b"0000")
    fd = os.open(A + name, os.O_RDWR); m = mmap.mmap(fd, 4); m[:]
    held = lock(B + "/d/lock"); save(B + name, bobs, "r+b"); os.close(held)
    held = lock(A + "/d/lock")
    m[:] = hers
    if not CONTROL:
        if os.fork() == 0: fcntl.lockf(lock(A + "/d/other"), fcntl.LOCK_UN); os.kill(os.getpid(), signal.SIGSTOP); os._exit(0)
        stranger, _ = os.waitpid(-1, os.WUNTRACED)
    errors = []
    for step in m.flush, lambda: os.close(held):
        try: step()
        except OSError as e: errors.append(e)
    if not CONTROL: os.kill(stranger, signal.SIGKILL); os.waitpid(stranger, 0)
    got = read(B + name)
    if got != hers or errors: wrong.append(f"Bob wrote {bobs}, then Alice {hers}: the file holds {got}, errors {errors};")
if wrong: bug(*wrong)
PY
