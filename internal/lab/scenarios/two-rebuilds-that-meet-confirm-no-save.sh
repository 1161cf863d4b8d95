#!/bin/bash
# Each of two nodes is rebuilt alone, while the other is down. Once they have met, neither may serve, since one history will
# be given up with all that is saved on it (P1). When the operator has one rejoin, the other goes on.
. "$(dirname "$0")/rebuild.bash"
found 0 1; start 0 1; ready 0 1; make_dirs first 1; catch_up 0 1; catch_up 1 0
crash_together 0 1
for n in 0 1; do start_and_listen $n; must_rebuild $n $n; await "node $n serves" has $n node_ready -eq 1; stop $n; done
start 0 1
waits() { curl -sm 10 --noproxy '*' http://127.0.0.1:$((7500 + $1))/readyz | grep -q 'another cluster that was not replaced' && has $1 node_ready -eq 0; }
for n in 0 1; do await "node $n stops serving, and says why" waits $n; done
! as ada --timeout 3s mkdir /split || bug "a save is confirmed on one of two histories"
rejoin 1; ready 0 1
has_dirs first1; make_dirs second 1
