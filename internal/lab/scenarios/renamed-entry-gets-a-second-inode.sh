#!/usr/bin/env bash
# A thread has only looked a directory up, and another machine renames it within its parent. It must keep its inode,
# and so its watch and its lock, when that thread uses the new name. CONTROL=1 calls stat before the rename.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import ctypes
libc = ctypes.CDLL(None); IN_CREATE = 0x100; wrong = []
os.mkdir(A + "/d"); fcntl.flock(os.open(A + "/d", os.O_RDONLY), fcntl.LOCK_EX)
watch = libc.inotify_init1(os.O_NONBLOCK); assert libc.inotify_add_watch(watch, (A + "/d").encode(), IN_CREATE) > 0
if CONTROL: os.stat(A + "/d")
os.rename(B + "/d", B + "/e"); save(A + "/e/new", b"x")
try: os.read(watch, 100)
except BlockingIOError: wrong.append("the watch has missed a file that this mount made")
try: fcntl.flock(os.open(A + "/e", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB); wrong.append("the lock has two holders")
except BlockingIOError: pass
if wrong: bug("; ".join(wrong))
PY
