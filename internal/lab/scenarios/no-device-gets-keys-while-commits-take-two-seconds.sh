#!/bin/bash
# Three nodes whose syncs take 2.5 s. A device that needs a new key must still get it. Needs strace.
# CONTROL=1: the device has fetched its keys before the disks became slow.
. "$(dirname "$0")/nodes.bash"
is_traced() { ! grep -q '^TracerPid:\s*0' /proc/$1/task/*/status; }
found 0 1 2; start 0 1 2; ready 0 1 2; enrol bob
echo hello | ada put - /file || bug "the file cannot be saved"
as bob cat /file >/dev/null || bug "bob cannot read"
ada rekey >/dev/null 2>&1 && echo again | ada put - /file || bug "the keys cannot be replaced"
[ -z "$CONTROL" ] || as bob cat /file >/dev/null || bug "bob cannot read"
for n in 0 1 2; do
  strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=2500ms -p ${PID[$n]} 2>/dev/null & PIDS="$PIDS $!"
  await "the disk is slow" is_traced ${PID[$n]}
done
ada mkdir /works || bug "nothing can be saved"
as bob --timeout 90s cat /file || shows "the cluster saves, but bob gets no answer in 90 s"
fine "bob reads the file"
