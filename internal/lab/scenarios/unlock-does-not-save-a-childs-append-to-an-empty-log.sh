#!/bin/bash
# A lock holder's child appends to a log that exists and is empty, and keeps it open. The unlock must save that,
# so that the next holder sees it. CONTROL=1 starts with a log that has a line.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/d/ $T/bob/d/ "${CONTROL:-}" <<'PY'
import fcntl, subprocess, sys
alice, bob, control = sys.argv[1:]
open(alice + "lock", "w").close()
a, b = open(alice + "lock", "r+"), open(bob + "lock", "r+")
worker = "import sys; f = open(sys.argv[1], 'ab', 0); f.write(b'claimed\\n'); print(flush=True); sys.stdin.read()"
missed = 0
for log in map(str, range(10)):
    with open(alice + log, "w") as f:
        f.write("first\n" if control else "")
    fcntl.flock(a, fcntl.LOCK_EX)
    child = subprocess.Popen([sys.executable, "-c", worker, alice + log], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    child.stdout.readline()
    fcntl.flock(a, fcntl.LOCK_UN)
    fcntl.flock(b, fcntl.LOCK_EX)
    missed += "claimed" not in open(bob + log).read()
    fcntl.flock(b, fcntl.LOCK_UN)
    child.communicate()
print(f"the next holder missed the line {missed} times of 10")
sys.exit(missed > 0)
PY
