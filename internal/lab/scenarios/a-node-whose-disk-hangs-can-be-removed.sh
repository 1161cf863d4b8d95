#!/bin/bash
# Four nodes. The disk of one hangs, while its process goes on. `node remove` must not wait for it to hand over its blocks. Needs strace.
. "$(dirname "$0")/nodes.bash"
is_traced() { ! grep -q '^TracerPid:\s*0' /proc/$1/task/*/status; }
found 0 1 2 3; start 0 1 2 3; ready 0 1 2 3
for i in $(seq 5); do save file$i; done
calls=fdatasync,fsync
strace -f -qq -o /dev/null -e trace=$calls -e inject=$calls:delay_enter=900s -p ${PID[3]} 2>/dev/null & PIDS="$PIDS $!"
await "the disk hangs" is_traced ${PID[3]}
ada mkdir /later; await "the node notices" has 3 node_ready -eq 0
ada node remove 3 || shows "the node cannot be removed"
kill -9 ${PID[3]}; all_is_there
fine "it is removed, and nothing is lost"
