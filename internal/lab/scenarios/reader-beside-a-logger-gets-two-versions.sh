#!/bin/bash
# A logger on Alice's mount has seen its file grow. A reader there then opens it, and Bob rewrites it. The reader must get one version.
# CONTROL=1: the logger has closed the file before the reader opens it.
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
