#!/bin/bash
# Two zones. The only node of one has lost its vote while it was down. All nodes crash just after a burst of saves, and the
# other zone is destroyed. That node alone must have every save that was confirmed.
. "$(dirname "$0")/zones.bash"
two_zones a a a a a b; enrol bob
crash 5; await "the five others vote" sh -c "for n in 0 1 2 3 4; do curl -sm 10 --noproxy '*' 127.0.0.1:750\$n/metrics | grep -q '^forkguard_node_voter 1' || exit 1; done"
start 5; ready 5
has 5 node_voter -eq 0 || exit 2
ada ls / >/dev/null; catch_up 5 0; as bob --timeout 120s mkdir /first || bug "nothing can be saved"
for i in $(seq 10); do echo "text $i" | as bob --timeout 120s put - /small$i || bug "/small$i cannot be saved"; done
crash_together 5 0 1 2 3 4
start_and_listen 5; must_rebuild 5 5
for i in $(seq 10); do [ "$(ada cat /small$i)" = "text $i" ] || bug "/small$i is lost with zone a"; done
