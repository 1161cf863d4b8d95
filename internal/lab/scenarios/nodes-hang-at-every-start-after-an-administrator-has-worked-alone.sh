#!/bin/bash
# Three nodes, and an old snapshot. A colleague stops working, and the administrator goes on alone until his last vouch has expired.
# A node must still restart at once. CONTROL=1: the colleague reads something just before the restart.
. "$(dirname "$0")/nodes.bash"
found 0 1 2
for n in 0 1 2; do echo 'warm_history = "1s"' >>$T/n$n/node.toml; done
start 0 1 2; ready 0 1 2; enrol bob
save first; ada snapshot add old >/dev/null || bug "no snapshot can be made"
runs() { cat $T/log* | grep -c 'stored cold history'; }
both_work() { echo x | as bob put - /bob && echo x | ada put - /ada && [ $(runs) -ge 3 ]; }
await "some history is cold" both_work
as bob ls / >/dev/null && ada retention 4s >/dev/null 2>&1 || bug "the retention cannot be set"
left=$(metric 0 node_epochs)
has_expired() { echo x | ada put - /ada && [ "$(grep -o 'horizon=[0-9]*' $T/log0 | tail -n 1 | cut -d= -f2)" -gt $((left + 300)) ] 2>/dev/null; }
await "the colleague's last work has expired" has_expired
[ -z "$CONTROL" ] || { as bob ls / && ada ls /; } >/dev/null 2>&1 || bug "bob cannot read"
stop 0; start 0
began=$SECONDS
within 25 is_ready 0 || shows "after a clean restart, node 0 does not even listen for $((SECONDS - began)) s"
all_is_there
fine "node 0 is ready after $((SECONDS - began)) s"
