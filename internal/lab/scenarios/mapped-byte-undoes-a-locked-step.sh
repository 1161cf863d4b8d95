#!/usr/bin/env bash
# Two machines count under a lock. Alice keeps the counter's file mapped, and in her turn stores a mark in another byte than the counter's.
# Bob's confirmed step must stay. If her mark is not saved too, a call of hers must fail, and her bytes must be kept.
# The lock is flock on another file, a directory, the mapped file itself, or something outside the file system.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import contextlib, glob
@contextlib.contextmanager
def locked(kind, folder, fd):
    if kind == "directory": os.mkdir(folder + "/held")
    if kind == "other": fd = os.open(folder + "/lock", os.O_RDWR)
    if kind in ("other", "itself"): fcntl.flock(fd, fcntl.LOCK_EX)
    try: yield
    finally:
        if kind == "directory": os.rmdir(folder + "/held")
        if kind in ("other", "itself"): fcntl.flock(fd, fcntl.LOCK_UN)
save(A + "/lock", b"")
for kind in "other", "directory", "itself", "outside":
    for mark in 1, 5000:
        name = f"{kind}{mark}"; old = b"0" + b"." * 5000
        save(f"{B}/{name}", old); kept = os.open(f"{A}/{name}", os.O_RDWR); pages = mmap.mmap(kept, 0); pages[:]
        his = os.open(f"{B}/{name}", os.O_RDWR)
        with locked(kind, B, his): os.pwrite(his, b"1", 0); os.fsync(his)
        os.close(his); error = None
        try:
            with locked(kind, A, kept): pages[mark:mark + 1] = b"A"; pages.flush()
            pages.close(); os.close(kept)
        except OSError as e: error = e
        got = read(f"{B}/{name}")
        if got[:1] != b"1": bug(name, "his step is undone, and her error is", error)
        copies = [read(copy) for copy in glob.glob(f"{T}/c/users/alice/unsaved/*/*-{name}")]
        if not any(text[mark:mark + 1] == b"A" for text in (copies if error else [got])): bug(name, "her mark is lost, and her error is", error)
        if error and kind in ("itself", "other"): bug(name, "her lock should have shown his step:", error)
PY
