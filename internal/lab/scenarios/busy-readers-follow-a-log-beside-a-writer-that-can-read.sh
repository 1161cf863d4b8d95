#!/usr/bin/env bash
# A program of Alice's appends with RWF_APPEND through a descriptor that can read too, and so goes through the kernel's
# pages. Bob appends without a pause. Followers that use large reads, small reads and splice must each read the log.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
timeout 120 python3 - $T <<'P'
import contextlib, os, random, sys, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
T = sys.argv[1]; A = T + "/alice/f"; B = T + "/bob/f"
with open(A, "wb") as f: f.write(b"old.")
end = time.monotonic() + 10
def repeat(step):
    while time.monotonic() < end: step()
def bob():
    with open(B, "ab") as f: f.write(b"B" * random.randrange(1, 300))
def alice():
    time.sleep(random.choice([0, .002, .01]))
    with contextlib.suppress(OSError): os.pwritev(writer, [b"a" * random.randrange(1, 300)], 0, os.RWF_APPEND)
def splice(fd):
    size = os.splice(fd, pipe[1], 4096); time.sleep(.0002)
    return os.read(pipe[0], size)
pipe = os.pipe()
followers = {"large": lambda fd: os.read(fd, 1 << 20), "small": lambda fd: os.read(fd, 7), "splice": splice}
for name, read in followers.items():
    if not os.fork():
        fd = os.open(A, os.O_RDONLY)
        with open(f"{T}/{name}", "wb") as copy: repeat(lambda: copy.write(read(fd)))
        os._exit(0)
if not os.fork(): repeat(bob); os._exit(0)
writer = os.open(A, os.O_RDWR); repeat(alice); os.close(writer)
assert not any([os.wait()[1] for _ in range(4)])
log = open(B, "rb").read()
wrong = [name for name in followers if not log.startswith(open(f"{T}/{name}", "rb").read())]
if wrong: sys.exit(f"these have read other bytes than the log has: {wrong}")
P
