#!/usr/bin/env bash
# `node remove` may take hours. Meanwhile the administrator must be able to watch it, and to clear what it waits for.
. "$(dirname "$0")/runbook.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4
for i in $(seq 20); do save $i; done
crash 3
# This waits for node 3, until the others give that up after a minute.
ada node remove 4 & removal=$!
PIDS="$PIDS $removal"
await "node 4 drains" has 4 node_voter -eq 0
timeout 30 "$FG" --home $C/users/ada node drain 3 || bug "no other command runs beside a removal"
wait $removal || bug "the removal has failed"
all_is_there
