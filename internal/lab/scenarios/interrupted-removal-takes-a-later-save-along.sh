#!/usr/bin/env bash
# While the servers are paused, "rm f" on a mount is interrupted. The same program then writes f anew, and syncs it. That text must be saved.
# MV=1 interrupts "mv f f.bak" instead. PLAIN=1 uses a default mount, and restarts the servers. CONTROL=1: the first call is not interrupted.
. "$(dirname "$0")/two.bash"
for n in $(seq 0 9); do echo old | as carol put - /d$n/f || exit 2; done
if [ -n "$PLAIN" ]; then mount_as alice; else mount_as alice --stale 10s; fi; mount_as bob
py <<'PY'
import glob
PLAIN = os.environ.get("PLAIN")
def tell(what):
    for name in glob.glob(T + "/c/nodes/*/pid"): os.kill(int(read(name)), what)
def bring_back():
    if not PLAIN: return tell(signal.SIGCONT)
    tell(signal.SIGKILL); time.sleep(.5); os.system(f'"$FG" dev up {T}/c >/dev/null 2>&1')
signal.signal(signal.SIGINT, lambda *_: None); time.sleep(4)  # A lease leaves out what has just changed.
for round in range(10 if PLAIN else 3):
    d = f"/d{round}"; f = A + d + "/f"; time.sleep(1)
    for _ in range(20): os.listdir(A + d); read(f); time.sleep(.05)  # so that the lookups need no server
    tell(signal.SIGSTOP)
    if not PLAIN: time.sleep(2.2)  # The update then waits for its keys to be confirmed.
    back = threading.Timer(1, bring_back); back.start()
    if not CONTROL: threading.Timer(.3, signal.pthread_kill, [threading.get_ident(), signal.SIGINT]).start()
    try: os.rename(f, f + ".bak") if os.environ.get("MV") else os.unlink(f)
    except InterruptedError: pass
    fd = os.open(f, os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"new"); os.fsync(fd); os.close(fd); back.join()
    seen = {name: read(f"{B}{d}/{name}") for name in os.listdir(B + d)}
    if seen.get("f") != b"new": bug(f"round {round}: f was written and synced after the interrupted call had returned, but its directory holds", seen)
PY
