#!/usr/bin/env bash
# A lock is refused only for a conflict, a mount can hold 256 locks of 64 ranges each, and beyond that it gives ENOLCK.
# All the locks on one file share a record of 16,000 bytes, and once that is full every other lock counts as in the way
# (internal/core/state/lock.go:105 to 107). So about the 650th shared flock on a file, among all machines, gets EWOULDBLOCK or waits.
# With some 1,400 ranges a free range is refused while F_GETLK calls it free, and an unlock fails with EIO. Only spec/protocol.md has this limit.
# CONTROL=1 takes half as many.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
for user in alice bob carol; do mount_as $user; done
share=1; [ -z "$CONTROL" ] || share=2
timeout -s KILL 200 python3 - $T $share <<'P' >$T/wrong || broken "the locks cannot be tried"
import fcntl, os, struct, sys
top, share = sys.argv[1], int(sys.argv[2])
def lock_range(fd, kind, start, length):
    fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("hhqqi", kind, 0, start, length, 0))
open(top + "/alice/db", "w").close()
held = []
try:
    for user in ("alice", "bob", "carol"):
        for _ in range(250 // share):
            held.append(os.open(f"{top}/{user}/db", os.O_RDONLY))
            fcntl.flock(held[-1], fcntl.LOCK_SH | fcntl.LOCK_NB)
except OSError as e:
    print(f"shared flock number {len(held)}: {e.strerror};")
for fd in held:
    os.close(fd)
held, count = [], 0
try:
    for owner in range(30 // share):
        held.append(os.open(top + "/alice/db", os.O_RDWR))
        for _ in range(60):
            count += 1
            lock_range(held[-1], fcntl.F_WRLCK, (1 << 30) + count * 4096, 100)
except OSError as e:
    print(f"free range number {count}: {e.strerror};")
try:
    lock_range(held[0], fcntl.F_UNLCK, (1 << 30) + 4096 + 10, 10)
except OSError as e:
    print(f"an unlock: {e.strerror}")
P
[ ! -s $T/wrong ] || shows $(cat $T/wrong)
fine "every lock was granted"
