#!/usr/bin/env bash
# Bob's mount is idle, and has no session to be sent away from, since its node has restarted. It must still hear
# of a new node well within the half minute after which a device with a session asks.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; enrol bob
mount_as bob; mkdir $T/bob/before || bug "the mount does not work"
sleep 20 # until it has nothing left to renew or release
add 1; stop 0; start 0 1; ready 0 1
within 28 grep -qF 127.0.0.1:7401 $C/users/bob/state/amendments || shows "the mount does not hear of node 1"
add 2; start 2; ready 2
ada node remove 0 || bug "node 0 cannot be removed"
stop 0
timeout -s KILL 120 mkdir $T/bob/after || shows "the running mount has lost the cluster"
fine "the mount works"
