#!/bin/bash
# Node 5 gets a vote in a history that the voters then leave. Later four of them are lost.
# The survivor must not follow node 5, whose log is longer, and must say why it waits.
. "$(dirname "$0")/runbook.bash"
make_dirs() { local i; for i in $(seq $2); do ada mkdir /$1$i || exit 2; done; }
stop_together() { local n; for n; do kill ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; }

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs first 1
stop_together 0 1 2 3 4 5
mkdir $T/old; cp -a $T/n[0-4] $C/users/ada $T/old || exit 2

start 0 1 2 3 4 5; ready 0 1 2 3 4 5
crash 4
await "node 5 gets a vote" grep -q 'voters="\[.* 5\]"' $T/log5
make_dirs abandoned 30
catch_up 5 0 1 2 3
stop_together 0 1 2 3 5

for n in 0 1 2 3 4; do rm -rf $T/n$n; cp -a $T/old/n$n $T/n$n; done
rm -rf $C/users/ada; cp -a $T/old/ada $C/users/ada
start 0 1 2 3 4; ready 0 1 2 3 4
make_dirs kept 1
catch_up 0 1 2 3 4
stop_together 0 1 2 3 4

run 0 --lost 1,2,3,4; run 5 --lost 1,2,3,4
end=$((SECONDS + 45))
until grep -q "are from different histories" $T/log0; do
  ! has 0 node_epochs -gt 30 || bug "node 0 has followed a node of the history that was given up"
  [ $SECONDS -lt $end ] || bug "node 0 waits, and does not say why"
  sleep .2
done
echo "ok: it refused the other history"
