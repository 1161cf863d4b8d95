#!/usr/bin/env bash
# A126, A127, A144. Alice has a log open with O_APPEND. Bob appends and closes. A second later she makes the file longer with ftruncate.
# Bob's confirmed line turns into zeros, though the new size cuts nothing off. No call fails. Default mounts, no fault.
# Cause: newCut in internal/access/mount/merge.go notes the newest version in cut.of, but the draft is made from the older one that the node
# shows. So the cut is not "overtaken", and replaces the newest. CONTROL=1: she calls fstat first, which lets the open file grow.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"one\n"); fd = os.open(A + "/log", os.O_WRONLY | os.O_APPEND)
save(B + "/log", b"bob\n", "ab"); time.sleep(1)
if CONTROL: os.fstat(fd)
try: os.ftruncate(fd, 12); os.close(fd)
except OSError: pass
if not read(B + "/log").startswith(b"one\nbob\n"): bug("a confirmed append is gone:", read(B + "/log"))
PY
