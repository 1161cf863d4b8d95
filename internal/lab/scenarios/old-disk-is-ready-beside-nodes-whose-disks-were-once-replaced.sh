#!/bin/bash
# Five nodes. The disks of 0, 1 and 2 are replaced one by one, by /readyz. Later node 3's data goes back while node 4 is down.
# It must fail /readyz until node 4 has answered. CONTROL=1 replaces no disk.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; save first
[ -n "$CONTROL" ] || for n in 0 1 2; do
  await "node $n has a generation" test -f $T/n$n/generation
  stop $n; empty $n; start $n; ready $n
done
stop 3; cp -a $T/n3/data $T/old; start 3; ready 3; save second
stop 4 3; rm -rf $T/n3/data; mv $T/old $T/n3/data; start 3
await "node 3 serves" has 3 node_ready -eq 1
! within 4 is_ready 3 || shows "node 3 passes /readyz on an old disk while node 4 is down"
start 4; ready 3 4; all_is_there
fine "it has waited"
