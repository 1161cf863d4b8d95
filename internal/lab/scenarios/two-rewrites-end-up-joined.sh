#!/usr/bin/env bash
# A124, A144. Alice is writing a new file. Bob creates it too, with O_TRUNC, and then appends a line. After her close the file holds her text and
# then all of his, though only his last line was an append. No call fails.
# Cause: wasOnlyAppendedTo in internal/access/mount/merge.go takes anything that follows an empty file for appends, once one is counted.
# CONTROL=1: Bob does not append.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
fd = os.open(A + "/f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"alice's header\n")
save(B + "/f", b"bob's header\n")
if not CONTROL: save(B + "/f", b"a line\n", "ab")
try: os.close(fd)
except OSError: pass
if read(B + "/f").count(b"header") != 1: bug("two rewrites were joined:", read(B + "/f"))
PY
