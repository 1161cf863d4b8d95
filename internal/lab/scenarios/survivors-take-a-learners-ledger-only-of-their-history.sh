#!/bin/bash
# Four of five voters are lost. Node 5, which has no vote, has restarted with a ledger that is ahead of the survivor's.
# The survivor must refuse that ledger if it is from a history that the voters have left, and else take it.
. "$(dirname "$0")/runbook.bash"
# Each save is an entry of the log, and needs no blocks, which would be lost with the voters.
make_dirs() { local i; for i in $(seq $2); do ada mkdir /$1$i || bug "/$1$i cannot be made"; done; }
# All at once, so that node 5 gets no vote meanwhile.
stop_together() { local n; for n; do kill ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; }
put_back() { local name; for name; do rm -rf $T/$name; cp -a $T/old/$name $T/$name; done; }
outlive_the_rest() { run 0 --lost 1,2,3,4; run 5 --lost 1,2,3,4; }
leads() { has 0 node_leader -eq 1; }

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs first 1
stop_together 0 1 2 3 4 5
mkdir $T/old; cp -a $T/n[0-5] $C/users/ada $T/old || exit 2

start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs abandoned 30
await "node 5 has them" has 5 node_epochs -gt 30
stop_together 0 1 2 3 4 5

put_back n0 n1 n2 n3 n4
rm -rf $C/users/ada; cp -a $T/old/ada $C/users/ada
start 0 1 2 3 4; ready 0 1 2 3 4
make_dirs kept 1
catch_up 0 1 2 3 4
stop_together 0 1 2 3 4
outlive_the_rest
decided() { grep -q "node 5 are from different histories" $T/log0 || leads; }
await "node 0 decides" decided
! leads || bug "node 0 has taken a ledger from another history"
stop_together 0 5

put_back n5
start 1 2 3 4 5; ready 1 2 3 4 5
make_dirs late 3
catch_up 5 1 2 3 4
stop_together 1 2 3 4 5
outlive_the_rest
for dir in first1 kept1 late3; do ada ls /$dir || bug "/$dir is lost"; done
echo "ok: it took the right ledger"
