#!/usr/bin/env bash
# Three nodes with 15% of a core each carry 1,000 devices, each with one read every two seconds. All nodes then pause for 5 s.
# They must soon carry the load again, though every device connects anew.
# CONTROL=1 leaves out the pause. DEVICES and PERCENT (of a core, for each node) change the scale.
# Runs alone: it loads the whole machine.
. "$(dirname "$0")/lib.bash"
devices=${DEVICES:-1000} pause=5s; [ -z "$CONTROL" ] || pause=0s
go build -o $T/helper "$(dirname "$0")/programs/handshakes/main.go" && go build -o $T/cpushare ./internal/lab/cpushare || exit 2
GOMAXPROCS=2 "$FG" dev up $C --users $(seq -s, -f u%g 0 $((devices - 1))) >/dev/null 2>&1 || exit 2
# The first touch of a node's heap is costly, and is kept out of the run, as in internal/lab/cluster/overload.sh.
"$FG" dev load --admin $C/users/u0 --generate writes --users 4 --files 200 --scale 1 --duration 6s --no-leases --split-cores=false --quick-check >/dev/null 2>&1
$T/helper $C $devices $pause $T/cpushare ${PERCENT:-15} $(awk 1 $C/nodes/*/pid)
