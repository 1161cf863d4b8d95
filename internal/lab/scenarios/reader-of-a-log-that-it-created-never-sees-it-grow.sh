#!/bin/bash
# Bob opens a log that does not exist yet, writes nothing, and follows it. He must see what alice appends.
# CONTROL=1 has the empty log exist first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/d/f $T/bob/d/f "${CONTROL:-}" <<'PY'
import sys, time
alice, bob, control = sys.argv[1:]
if control:
    open(alice, "w").close()
logger = open(bob, "ab", buffering=0)
tail = open(bob, "rb", buffering=0)
for line in b"one\n", b"two\n":
    with open(alice, "ab") as log:
        log.write(line)
    limit = time.time() + 60
    while not (got := tail.read()) and time.time() < limit:
        time.sleep(.1)
    if got != line:
        sys.exit(f"alice has appended {line}, and bob's reader gets {got}")
PY
