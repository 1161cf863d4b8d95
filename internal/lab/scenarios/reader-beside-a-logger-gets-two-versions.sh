#!/usr/bin/env bash
# A124. A logger on Alice's mount has a file open with O_APPEND, and has seen it grow. A reader there then opens the file, which never grows
# again. Bob rewrites it. The reader gets the start of one version and the end of the other, with no error.
# Cause: isFollowedLog in internal/access/mount/append.go is false while the node has a writer, so rank (lookup.go) gives the new descriptor
# a node that moves to every version. CONTROL=1: the logger has closed the file before the reader opens it.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"1" * 500000); logger = os.open(A + "/f", os.O_WRONLY | os.O_APPEND)
save(B + "/f", b"1" * 500000, "ab"); time.sleep(.5); os.fstat(logger)
if CONTROL: os.close(logger); time.sleep(.5)
with open(A + "/f", "rb", buffering=0) as reader:
    got = reader.read(1000); save(B + "/f", b"2" * 1000000); time.sleep(.5); got += reader.read()
if len(set(got)) > 1: bug("one descriptor read", got.count(b"1"), "bytes of one version and", got.count(b"2"), "of the next")
PY
