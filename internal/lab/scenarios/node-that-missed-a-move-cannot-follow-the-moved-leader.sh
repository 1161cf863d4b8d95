#!/usr/bin/env bash
# Five nodes. Node 4 is stopped; meanwhile node 1 is moved to a new port as the manual says, and later comes to lead.
# Node 4 must catch up when it is started. CONTROL=1 restarts node 1 where it was.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; save first
stop 4
[ -n "$CONTROL" ] || readdress 1 7411
ada node add $(cat $T/name1) >/dev/null 2>&1 || bug "node 1 cannot be moved"
stop 1; start 1; ready 1; save moved
for _ in $(seq 60); do
  l=$(leader); [ "$l" = 1 ] && break
  [ -z "$l" ] || { stop $l; start $l; ready $l; }
done
[ "$l" = 1 ] || bug "node 1 never led"
start 4
within 75 is_ready 4 || shows "75 s after its start node 4 is still not ready, beside a working cluster"
fine "node 4 has caught up"
