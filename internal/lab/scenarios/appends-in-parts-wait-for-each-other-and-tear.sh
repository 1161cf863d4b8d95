#!/usr/bin/env bash
# Two programs on one mount have opened a log at different versions, and append at once with more buffers
# than one request holds. No record may be torn. CONTROL=1 has them open the same version.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob

python3 - $FG $C $T <<'P'
import os, sys, time, fcntl
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
FG, C, T = sys.argv[1:]; A = T + "/alice/"; B = T + "/bob/"
def put(p, b, mode="wb"):
    with open(p, mode) as f: f.write(b)
def get(p):
    with open(p, "rb") as f: return f.read()
put(B + "log", b"x\n"); W = os.O_WRONLY | os.O_APPEND; f = os.open(A + "log", W)
if not os.getenv("CONTROL"): put(B + "log", b"y\n", "ab")
g = os.open(A + "log", W); start = time.time() + .5; kids = []
for fd, tag in (f, b"a"), (g, b"b"):
    p = os.fork()
    if p: kids.append(p); continue
    for i in range(40):
        time.sleep(max(0, start + i * .1 - time.time())); os.writev(fd, [tag * 20] * 600 + [b"\n"])
        if time.time() > start + 8: break
    os._exit(0)
failed = sum(os.waitpid(p, 0)[1] != 0 for p in kids); os.close(f); os.close(g)
lines = get(B + "log").split(b"\n")[:-1]; torn = sum(l not in (b"x", b"y", b"a" * 12000, b"b" * 12000) for l in lines)
print(len(lines), "lines,", torn, "torn"); sys.exit(int(bool(failed or torn)))
P
