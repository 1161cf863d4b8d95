#!/usr/bin/env bash
# A5, A128, A146. Alice saves data and then a flag. On Bob's --stale mount a program removes an attribute that the flag does not have.
# Bob then reads the new flag, and after it the old data.
# Cause: newestXattrs in internal/access/mount/xattr.go has the node learn from a fresh read, and does not end the view. CONTROL=1: no removexattr.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob --stale 10s
py <<'PY'
save(A + "/data", b"old"); save(A + "/flag", b"old")
for _ in range(2): os.stat(B + "/flag"); time.sleep(.1)
save(A + "/data", b"new"); save(A + "/flag", b"new")
try: CONTROL or os.removexattr(B + "/flag", "user.none")
except OSError: pass
if (read(B + "/flag"), read(B + "/data")) == (b"new", b"old"): bug("Bob read Alice's later write, and then the state before her earlier one")
PY
