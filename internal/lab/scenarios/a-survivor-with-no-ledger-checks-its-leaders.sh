#!/bin/bash
# Node 5 has a vote, and later terms, in a history that a restore gives up. Then four voters are lost,
# and node 0 loses its ledger but not data/head. It must not take node 5's ledger, even if node 5 leads.
. "$(dirname "$0")/runbook.bash"
make_dirs() { local i; for i in $(seq $2); do ada mkdir /$1$i || exit 2; done; }
crash_together() { local n; for n; do kill -9 ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; } 2>/dev/null

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs first 1
catch_up 0 1 2 3 4
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
crash 4
await "node 5 gets a vote" grep -q 'voters="\[.* 5\]"' $T/log5
start 4
for _ in 1 2 3; do crash_together 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5; done
make_dirs abandoned 30
catch_up 5 0 1 2 3 4
crash_together 0 1 2 3 4 5

for n in 0 1 2 3 4; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2 3 4; ready 0 1 2 3 4
ada resume $(ada resume 2>/dev/null) >/dev/null 2>&1 || exit 2
make_dirs kept 1
catch_up 0 1 2 3 4
crash_together 0 1 2 3 4

rm -rf $T/n0/data/ledger; : >$T/log0
run 0 --lost 1,2,3,4; run 5 --lost 1,2,3,4
await "node 0 decides" grep -q "restored a snapshot\|node 5 are from different histories" $T/log0
sleep 15 # a refusal may come before node 5 leads, and must hold afterwards too
! grep -q "restored a snapshot" $T/log0 || bug "node 0 has taken the history that was given up"
echo "ok: it refused the other history"
