#!/usr/bin/env bash
# A mount is in a PID namespace, and cannot see the program that follows a log. Another machine rewrites the log.
# A read must give one whole version. CONTROL=1 uses no such namespace.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mkdir $T/bob; MOUNTS="$MOUNTS $T/bob"
HIDE="unshare -pf --kill-child"; [ -n "$CONTROL" ] && HIDE=
$HIDE "$FG" --home $C/users/bob mount $T/bob 2>$T/bob.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do mountpoint -q $T/bob && break; sleep .1; done; mountpoint -q $T/bob || exit 2
python3 - $T <<'P'
import os, sys, time, fcntl
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
T = sys.argv[1]; A = T + "/alice/"; B = T + "/bob/"
def put(p, b, mode="wb"):
    with open(p, mode) as f: f.write(b)
put(A + "log", b"a" * 100); f = os.open(B + "log", 0); os.pread(f, 999, 0)
put(A + "log", b"b" * 10, "ab"); time.sleep(.6); os.pread(f, 999, 0); time.sleep(.1)
if len(os.pread(f, 999, 0)) != 110: sys.exit(2)
put(A + "log", b"c" * 200); time.sleep(.6); got = os.pread(f, 999, 0)
print(len(got), set(got.decode())); bad = got not in (b"c" * 200, b"a" * 100 + b"b" * 10)
sys.exit(int(bad))
P
