#!/bin/bash
# Bob has a log open, and loses the right to write. A follower on his mount must not read his next append, which cannot be saved.
# CONTROL=1: Bob keeps his right.
. "$(dirname "$0")/two.bash"
as alice mkdir /d || exit 2; mount_as alice; mount_as bob
py <<'PY'
rule = subprocess.Popen('read _; "$FG" --home c/users/alice rule set /d --writers alice' + (",bob" if CONTROL else ""), shell=True, cwd=T, stdin=subprocess.PIPE)
save(A + "/d/log", b"start\n"); logger = os.open(B + "/d/log", os.O_WRONLY | os.O_APPEND); follower = os.open(B + "/d/log", os.O_RDONLY)
def attempt(call, *arguments):
    try: return call(*arguments)
    except OSError: return b""
seen = os.read(follower, 99); rule.communicate(b"\n"); assert rule.returncode == 0
attempt(os.write, logger, b"bob\n"); seen += attempt(os.read, follower, 99); attempt(os.close, logger)
save(A + "/d/log", b"not all is well\n", "ab"); time.sleep(1); seen += attempt(os.read, follower, 99)
if not read(A + "/d/log").startswith(seen): bug("the follower read", seen, "and the log is", read(A + "/d/log"))
PY
