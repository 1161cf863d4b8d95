#!/usr/bin/env bash
# B63. A node of three is restored onto a disk that has no room for the backup's blocks. It must refuse, and write nothing.
# CONTROL=1: four nodes.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes $((3 + ${CONTROL:-0})) >/dev/null 2>&1 || exit 2
head -c 40M /dev/urandom | as bob put - /big || exit 2
"$FG" node backup --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2
"$FG" dev down $C >/dev/null 2>&1
data=$C/nodes/0/data
mount -t tmpfs -o size=20m small $data || exit 2
MOUNTS=$data
"$FG" node restore --genesis $C/genesis $C/nodes/0 $T/backup && exit 2
[ -z "$(ls $data)" ] && { echo "it refuses, and writes nothing"; exit 0; }
echo "the restore did not refuse: the disk is $(df --output=pcent $data | tail -1 | xargs) full, with $(ls $data | xargs)"; exit 1
