#!/usr/bin/env bash
# A mount runs a get into itself, and starts a shell to tell the kernel another file's size.
# That shell must not save the half-fetched file. If the get ends too soon, the bug is missed.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
head -c 128M /dev/urandom > $T/big; as bob put $T/big /big >/dev/null 2>&1 || exit 2
echo short > $T/bob/locked || exit 2
python3 - $FG $C $T <<'P'
import os, sys, time, fcntl, subprocess, glob, contextlib
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
FG, C, T = sys.argv[1:]
def fetched(user):
    for p in glob.glob(f"{T}/{user}/.forkguard-partial-*"):
        with contextlib.suppress(OSError): return os.path.getsize(p)
    return 0
f = os.open(T + "/alice/locked", os.O_RDONLY)
with open(T + "/bob/locked", "w") as other: other.write("much longer")
get = subprocess.Popen([FG, "--home", C + "/users/alice", "get", "/big", T + "/alice/copy"])
while not fetched("alice") and get.poll() is None: time.sleep(.01)
fcntl.flock(f, fcntl.LOCK_SH)
seen = fetched("bob")
assert get.wait() == 0
print("another machine saw", seen, "bytes"); sys.exit(int(0 < seen < 128 << 20))
P
