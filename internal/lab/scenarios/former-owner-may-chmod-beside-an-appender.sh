#!/usr/bin/env bash
# A program on Alice's --allow-other mount appends to an open log. Bob gives the log from user 1000 to user 2000.
# A chmod by user 1000 must then fail. With CONTROL=1 the program keeps the log open and writes nothing.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
chmod 755 $T; mount_as alice --allow-other; mount_as bob
timeout 60 python3 - $T/alice/f $T/bob/f <<'PY'
import os, random, sys, time
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
a, b = sys.argv[1:]; open(b, "w").close(); end = time.time() + 15; runs = allowed = saved = 0
if not os.fork():
    fd = os.open(a, os.O_WRONLY | os.O_APPEND)
    while time.time() < end:
        if not os.environ.get("CONTROL"): os.write(fd, b"a\n")
        time.sleep(random.random() * .3)
    os._exit(0)
while time.time() < end:
    os.chown(b, 1000, 1000); os.chmod(b, 0o600); os.stat(a); os.stat(a); os.chown(b, 2000, 2000)
    if not (child := os.fork()):
        os.setuid(1000)
        try: os.chmod(a, 0o666)
        except PermissionError: os._exit(0)
        os._exit(1)
    allowed += os.waitpid(child, 0)[1] != 0; runs += 1
    os.stat(a); saved += os.stat(b).st_mode & 0o777 == 0o666
os.wait(); print(f"the former owner's chmod succeeded in {allowed} of {runs} runs; Bob saw {saved}"); sys.exit(allowed > 0)
PY
