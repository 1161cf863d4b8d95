#!/bin/bash
# A node is down to its reserve. Every sixth file is removed, which is more than the reserve, and expires. Saves must go on.
# CONTROL=1 removes as many files, but ones that were saved in a row.
. "$(dirname "$0")/nodes.bash"
found 0; mkdir $T/n0/data; mount -t tmpfs -o size=700m disk $T/n0/data || exit 2; MOUNTS=$T/n0/data
start 0; ready 0; ada retention 4s 2>/dev/null
count=0; while head -c 4M /dev/urandom | ada put - /f$count 2>$T/said; do count=$((count + 1)); done
grep -q "disks are full" $T/said || bug "$(cat $T/said)"
if [ -n "$CONTROL" ]; then ada rm $(seq -f /f%g 0 $((count / 6))); else ada rm $(seq -f /f%g 0 6 $((count - 1))); fi || bug "cannot remove"
has_swept() { ada ls / >/dev/null; grep -qE 'collected garbage.* blocks=[0-9]{2}' $T/log0; }
await "the removed files are swept" has_swept
head -c 8M /dev/urandom | ada put - /new || shows "100 MB were removed and swept, and no room has come back"
fine "saves go on"
