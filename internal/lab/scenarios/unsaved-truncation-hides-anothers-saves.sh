#!/usr/bin/env bash
# A122, A128. A program on Alice's mount has opened a log with O_TRUNC, and has written nothing. Bob appends, closes, and saves a marker.
# Alice sees the marker, but new opens of the log find it empty for as long as that program runs, though Bob's line is the file's contents and stays so.
# Cause: lookupSaved (lookup.go) and pinNewest (fresh.go) in internal/access/mount keep a node that has a draft at its old version, unless it holds only appends.
# CONTROL=1: the program has called fsync after its open.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/log", b"yesterday\n"); fd = os.open(A + "/log", os.O_WRONLY | os.O_TRUNC | os.O_APPEND)
if CONTROL: os.fsync(fd)
save(B + "/log", b"bob\n", "ab"); save(B + "/done", b"yes"); time.sleep(12)
assert read(A + "/done") == b"yes"
seen = read(A + "/log"); os.close(fd)
assert read(A + "/log") == b"bob\n"
if seen != b"bob\n": bug("12 s after Bob's close, and after his later marker was seen, a new open read", seen)
PY
