#!/bin/bash
# A sole node confirms a save and crashes within a second, and one bit of that record flips. The node must keep the save, or say that
# its log is damaged. It must not serve an older history in silence. CONTROL=1 flips no bit.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; save first; echo confirmed | ada put - /last || bug "cannot save"; crash 0
[ -n "$CONTROL" ] || python3 - $T/n0/data/log <<'P' || exit 2
import glob, sys
for name in sorted(glob.glob(sys.argv[1] + "/*.log"), reverse=True):
    data = bytearray(open(name, "rb").read())
    last = data.rfind(b"\xf0\x9dFG")
    if last >= 0:
        data[last + 24] ^= 1
        open(name, "wb").write(data)
        break
P
start 0
as ada --timeout 15s cat /last 2>$T/said && fine "the save is there"
head -2 $T/said; grep damaged $T/log0 && fine "the node names the damage"
shows "a confirmed save is gone, the device says tampering, and the node says nothing"
