#!/usr/bin/env bash
# Six nodes. The disks of nodes 3 and 5 fail while node 4 is down. Each gets a new disk with its key, its settings and a join
# line, as the manual says for a lost "membership". Both pass /readyz at once, though some of their blocks are only on node 4.
# So the operator goes on to replace node 4's disk, and confirmed files are lost. Promises B26 and B111: an emptied node fails
# /readyz until its blocks are back, and "that takes every other node, since one that is down may hold the only copy".
# Cause: a node knows that it was emptied only by its membership file (RanBefore: !n.membership.firstRun, in
# internal/server/node/node.go), which lies on the same disk by default. Without it, isRefilling (blocks/refill.go) excuses a silent node.
# CONTROL=1 keeps the membership files: both nodes then wait for node 4, which is started on its old disk, and nothing is lost.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
mkdir $T/files; for i in $(seq 200); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files >/dev/null 2>&1 || bug "the files cannot be saved"
sleep 4
new_disk() { empty $1; [ -n "$CONTROL" ] || rm $T/n$1/membership; join_line 0 1 2 3 4 5 >>$T/n$1/node.toml; }
stop 5 4 3
new_disk 3; new_disk 5; start 3 5
both_ready() { is_ready 3 && is_ready 5; }
if within 25 both_ready; then
  echo "nodes 3 and 5 pass /readyz while node 4 is down"
else
  echo "they wait for node 4"; start 4; ready 3 4 5; stop 4
fi
new_disk 4; start 4; ready 4
ada cluster lost >$T/lost 2>&1 || { head -n 3 $T/lost; shows "$(grep -c ^/files $T/lost) of 200 files are lost, though the last disk was replaced only after all other nodes passed /readyz"; }
fine "nothing is lost"
