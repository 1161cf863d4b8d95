#!/usr/bin/env bash
# Bob's mount is running, on a sound network, but nobody uses it for a minute. Meanwhile the three nodes are replaced one by one,
# as the manual says: add, start, "node remove", stop. From then on every call on the mount hangs or fails. The manual's cure for a device
# that was AWAY, "forkguard join INVITATION", does not help the running mount either. Promise B10 (no failed call).
# Cause: a device learns the policy only in the reply to a request of its own. Nodes do not tell an idle session of new nodes, not even a
# draining one, and a device whose node hangs up does not call another until it has work (connect, internal/device/session.go).
# CONTROL=1 uses the mount once during the replacement.
# Open bug: expected to fail.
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
