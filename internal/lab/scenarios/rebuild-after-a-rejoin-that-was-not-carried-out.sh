#!/usr/bin/env bash
# `node rejoin` is run on a node, which is not restarted. Then the others are lost, and the cluster is rebuilt from it.
# The rebuild says that it keeps that node's ledger, and so it must.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
make_dirs first 1; catch_up 0 1 2
"$FG" node rejoin $T/n0 || exit 2
crash_together 1 2; await "node 0 misses its leader" has 0 node_ready -eq 0
must_rebuild 0 0
has_dirs first1
