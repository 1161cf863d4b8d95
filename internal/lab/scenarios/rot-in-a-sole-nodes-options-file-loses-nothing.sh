#!/usr/bin/env bash
# The OPTIONS file of a sole node's ledger holds no data. If it rots, the node must start, and have all of its history.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; save first; ada snapshot add then >/dev/null || exit 2
save second; stop 0
for file in $T/n0/data/ledger/OPTIONS-*; do printf '\377\377\377\377' | dd of=$file conv=notrunc status=none || exit 2; done
starts() { kill -0 ${PID[0]} || bug "the node has ended"; is_ready 0; }
start 0; await "the node is ready" starts
all_is_there
ada cat --at then /first | cmp - $T/saved/first || bug "the snapshot is lost"
ada audit >/dev/null || bug "the history cannot be audited"
