#!/bin/bash
# Five nodes, and node 1 is down to its reserve. "node remove 4" must succeed, since three other nodes have room.
# CONTROL=1 leaves node 1 its room.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4
mkdir -p $T/n1/data && mount -t tmpfs -o size=600M none $T/n1/data || exit 2
MOUNTS=$T/n1/data
start 0 1 2 3 4; ready 0 1 2 3 4
mkdir $T/files; for i in $(seq 60); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files || bug "the files cannot be saved"
if [ -z "$CONTROL" ]; then
  fallocate -l $(($(df -B1 --output=avail $T/n1/data | tail -1) - 40000000)) $T/n1/data/filler || exit 2
  await "node 1 is full" status_says 'node 1: its disk is full'
fi
as ada --timeout 40s node remove 4 || shows "node 4 cannot be removed while node 1 is full"
ada check >/dev/null || shows "check fails"
fine "node 4 is removed"
