#!/bin/bash
# Four of five voters are lost. Node 5, which may have a vote, has restarted with a ledger that is ahead of the survivor's.
# A rebuild must not keep that ledger unasked if it is from a history that the voters have left, and else keep it.
. "$(dirname "$0")/rebuild.bash"
put_back() { local name; for name; do rm -rf $T/$name; cp -a $T/old/$name $T/$name; done; }

found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
make_dirs first 1
stop_together 0 1 2 3 4 5
mkdir $T/old; cp -a $T/n[0-5] $C/users/ada $T/old || exit 2

start 0 1 2 3 4 5; ready 0 1 2 3 4 5
crash 4
await "node 5 gets a vote" has 5 node_voter -eq 1
make_dirs abandoned 30
await "node 5 has them" has 5 node_epochs -gt 30
stop_together 0 1 2 3 5

put_back n0 n1 n2 n3 n4
rm -rf $C/users/ada; cp -a $T/old/ada $C/users/ada
start 0 1 2 3 4; ready 0 1 2 3 4
make_dirs kept 1
catch_up 0 1 2 3 4
stop_together 0 1 2 3 4
mkdir $T/before; cp -a $T/n0 $T/before
start_and_listen 0 5
refuses "nodes 5 and 0 have parted" 0 0 5
must_rebuild 0 0 5 --from 0; said "^5 .*set aside"
await "node 5 is in the new cluster" has 5 node_voter -eq 1
await "node 0 leads" has 0 node_voter -eq 1
cp -a $C/users/ada $T/before
has_dirs first1 kept1
! ada ls /abandoned1 || bug "the history that was given up goes on"
[ -d $T/n5/data/ledger.unused ] || bug "the ledger that was not kept is gone"
stop_together 0 5
rm -rf $T/n0 $C/users/ada; mv $T/before/n0 $T/n0; mv $T/before/ada $C/users/ada

put_back n5
start 0 1 2 3 4 5; ready 0 1 2 3 4 5; stop 0
make_dirs late 3
catch_up 5 1 2 3 4
stop_together 1 2 3 4 5
start_and_listen 0 5; must_rebuild 0 0 5; said "keeps: node 5"
has_dirs first1 kept1 late3
