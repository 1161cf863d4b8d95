#!/bin/bash
# A sole node confirms a save and crashes, and its log's last record turns to zeros, as a torn write would leave it.
# The node must keep the save.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; save first; echo confirmed | ada put - /last || bug "cannot save"; crash 0
python3 - $T/n0/data/log <<'P' || exit 2
import glob, sys
name = max(glob.glob(sys.argv[1] + "/*.log"))
data = bytearray(open(name, "rb").read())
last = data.rindex(b"\xf0\x9dFG")
size = 21 + int.from_bytes(data[last + 8:last + 12], "big")
data[last:last + size] = bytes(size)
open(name, "wb").write(data)
P
start 0
[ "$(as ada --timeout 30s cat /last)" = confirmed ] || shows "a confirmed save is gone"
all_is_there; fine "the save is there"
