#!/usr/bin/env bash
# A cluster of six is lost, but for a backup, the genesis, and each node's key and node.toml. All nodes but the one with room for the
# backup are started. They must begin no new history, and "node rebuild --backup" must work. CONTROL=1: the backup goes onto a first voter.
. "$(dirname "$0")/runbook.bash"
all="0 1 2 3 4 5"
found $all; start $all; ready $all
save before
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
crash $all; rm -r $T/n?/data $T/n?/membership
roomy=5
[ -z "$CONTROL" ] || roomy=0
start ${all/$roomy}
for _ in $(seq 50); do is_ready 1 && break; sleep .2; done
"$FG" node rebuild $T/n$roomy $all --backup $T/backup --yes || { as ada --timeout 5s ls / 2>&1 | head -n 1; echo "the rebuild is refused"; exit 1; }
start $roomy; ready $all; all_is_there
