#!/bin/bash
# Two machines open a new file with "a+", and change it only under its lock. Bob writes nothing, and only asks for the
# lock while alice has it. Her truncation must stand. CONTROL=1 has the file exist before both open it.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
python3 - $T/alice/d/ $T/bob/d/ "${CONTROL:-}" <<'PY'
import fcntl, sys
alice, bob, control = sys.argv[1:]
def case(name, text):
    if control:
        open(alice + name, "w").close()
    b = open(bob + name, "a+b", buffering=0)
    a = open(alice + name, "a+b", buffering=0)
    fcntl.flock(a, fcntl.LOCK_EX); a.write(b"old;"); fcntl.flock(a, fcntl.LOCK_UN)
    fcntl.flock(a, fcntl.LOCK_EX); a.truncate(0); a.write(text)
    try:
        fcntl.flock(b, fcntl.LOCK_EX | fcntl.LOCK_NB)
        sys.exit(2)
    except BlockingIOError:
        pass
    fcntl.flock(a, fcntl.LOCK_UN); a.close(); b.close()
    got = open(alice + name, "rb").read()
    print(f"{name}: alice left {text}, and the file holds {got}")
    return got == text
emptied = case("emptied", b"")
unrelated = open(bob + "unrelated", "w"); fcntl.flock(unrelated, fcntl.LOCK_EX)
rewritten = case("rewritten", b"new;")
sys.exit(0 if emptied and rewritten else 1)
PY
