#!/usr/bin/env bash
# Alice saves data and then a flag. On Bob's --stale mount a program removes an attribute that the flag does not have.
# Bob must not then read the new flag, and after it the old data. CONTROL=1: no removexattr.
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
