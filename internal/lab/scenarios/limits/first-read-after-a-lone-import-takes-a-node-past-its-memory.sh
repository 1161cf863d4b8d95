#!/usr/bin/env bash
# A node keeps within its memory. One user imports a large directory while nobody else is connected, and a colleague then lists `/`.
# The node rebuilds the old states for his replay. It keeps such a state until 200,000 changes have been made on it, whatever its
# budget (internal/server/ledger/archive/viewcache.go:32), and up to two of them. Each change pins about a kilobyte of trie,
# and every part that was opened on the way. Under a real limit the node is killed, and the device then asks the next one.
# CONTROL=1 has two colleagues vouch during the import, so that nothing is replayed.
# Runs only by name: it saves a very large tree, which takes several cores for minutes.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
budget 256
"$FG" dev up $C --nodes 1 --users alice,bob,carol,dave >/dev/null 2>&1 || broken "no cluster"
[ -z "$CONTROL" ] || stay carol dave
fill alice /import 600000 0
sleep 5
echo "the import took $(peak) MiB"; forget_peak
as bob ls / >/dev/null || broken "no listing"
most=$(peak)
[ $most -le $((CAP * 5 / 4)) ] || shows "for one ls /, a node with $CAP MiB held $most MiB"
fine "the node held $most of its $CAP MiB"
