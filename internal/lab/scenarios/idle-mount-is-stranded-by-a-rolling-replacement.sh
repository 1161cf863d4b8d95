#!/usr/bin/env bash
# Bob's mount is running, but nobody uses it, while the three nodes are replaced one by one as the manual says.
# It must still work afterwards. CONTROL=1 uses the mount once during the replacement.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; enrol bob
mount_as bob; mkdir $T/bob/before || bug "the mount does not work"
sleep 20
for old in 0 1 2; do
  add $((old + 3)); start $((old + 3)); ready $((old + 3))
  ada node remove $old || bug "node $old cannot be removed"
  sleep 5; stop $old; sleep 5
  [ -z "$CONTROL" ] || mkdir -p $T/bob/meanwhile
done
timeout -s KILL 45 mkdir $T/bob/after && fine "the mount works"
as bob --timeout 10s join "$(ada invite 2>/dev/null)" >/dev/null; echo "join exits with $?"
timeout -s KILL 30 mkdir $T/bob/later && shows "the running mount lost the cluster, and needed a new invitation"
shows "the running mount has lost the cluster, and a new invitation does not bring it back"
