#!/usr/bin/env bash
# Five nodes are backed up, and five more are added. All disks are lost, and the cluster is restored. The nodes
# come up over some seconds, and until there is a leader the restored ones know ten nodes. They must not
# drop the blocks that they hand to the added ones, which the backup's policy does not have.
. "$(dirname "$0")/runbook.bash"
first="0 1 2 3 4"; added="5 6 7 8 9"
found $first; start $first; ready $first
mkdir $T/files; for i in $(seq 200); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files && "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
for n in $added; do add $n; start $n; ready $n; done
ada check || exit 2
crash $first $added
for n in $first $added; do empty $n; done
for n in $first; do "$FG" node restore --own-share $T/n$n $T/backup >/dev/null || exit 2; done
start $added
for n in $first; do start $n; sleep 2; done
ready $first
ada resume $(ada resume) || bug "resume fails"
sleep 5
ada check || bug "files of a good backup are gone after the restore"
