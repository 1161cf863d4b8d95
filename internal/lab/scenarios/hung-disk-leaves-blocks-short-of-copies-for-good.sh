#!/bin/bash
# Five nodes. The disk of one hangs, while its process goes on. Files that are saved meanwhile must get their third copy
# on another node. Needs strace. CONTROL=1 pauses the whole node.
. "$(dirname "$0")/nodes.bash"
is_traced() { ! grep -q '^TracerPid:\s*0' /proc/$1/task/*/status; }
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4
for i in $(seq 20); do save first$i; done # so that every node has an open pack
if [ -n "$CONTROL" ]; then
  kill -STOP ${PID[2]}
else
  strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=900s -p ${PID[2]} 2>/dev/null & PIDS="$PIDS $!"
  await "the disk hangs" is_traced ${PID[2]}
fi
mkdir $T/files; for i in $(seq 40); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files || bug "the files cannot be saved"
all_whole() { ada cluster lost >$T/count 2>&1; grep -q 'blocks: 0 short' $T/count; }
within 130 all_whole || shows "over two minutes after one disk hung: $(cat $T/count)"
fine "every block has three copies"
