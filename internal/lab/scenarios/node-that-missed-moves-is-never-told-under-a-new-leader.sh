#!/usr/bin/env bash
# Node 2 is down while node 3 is added, and nodes 0 and 1 move. It must hear of the moves even if node 3, which it
# does not know, then leads. With CONTROL=1, node 2 has known node 3.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save before
[ -n "$CONTROL" ] || stop 2
add 3; start 3; ready 3
[ -z "$CONTROL" ] || { catch_up 2 0; stop 2; }
votes() { ada cluster status | grep -qE "^$1 .* (voter|leader) "; }
await "node 3 votes" votes 3
await "node 2 loses its vote" has 3 node_voters -eq 3
for moved in 0 1; do
  readdress $moved $((7450 + moved)); ada node add $(cat $T/name$moved) >/dev/null 2>&1 || bug "node $moved cannot be moved"
  stop $moved; start $moved; ready $moved
done
three_leads() { local at=$(leader); [ "$at" = 3 ] || { [ -z "$at" ] || { stop $at; start $at; ready $at; }; false; }; }
await "node 3 leads" three_leads
save after
start 2
within 120 is_ready 2 || shows "node 2 never catches up, though nodes 0 and 1 know it and can reach it"
all_is_there
fine "node 2 has heard of the moves"
