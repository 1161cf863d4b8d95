#!/bin/bash
# Two machines open a lock file that does not exist yet. Bob gets the lock, and his mount is killed. While he has the
# file open, his home must save nothing over the next holder's work. CONTROL=1 has the lock file exist first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as alice; mount_as bob; mount=${PIDS##* }
[ -z "${CONTROL:-}" ] || touch $T/alice/d/lock
python3 - "$FG" $C $T $mount <<'PY'
import fcntl, os, subprocess, sys
fg, c, t, mount = sys.argv[1:]
bob = os.open(t + "/bob/d/lock", os.O_RDWR | os.O_CREAT)
alice = os.open(t + "/alice/d/lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(alice, fcntl.LOCK_EX); fcntl.flock(alice, fcntl.LOCK_UN)
fcntl.flock(bob, fcntl.LOCK_EX)
os.kill(int(mount), 9)
fcntl.flock(alice, fcntl.LOCK_EX)
with open(t + "/alice/d/data", "w") as f:
    f.write("the next holder's")
put = subprocess.run([fg, "--home", c + "/users/bob", "put", "-", "/d/data"], input=b"the former holder's")
got = open(t + "/alice/d/data").read()
print(f"bob's put exits with {put.returncode}, and the file is {got}")
sys.exit(got != "the next holder's")
PY
