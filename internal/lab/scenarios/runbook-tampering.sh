#!/bin/bash
# The runbook for ForkguardTampering, and the advice on old disks. Two of three voters are put back on old disks.
# A device raises the alarm and keeps its evidence. The cluster is rebuilt from those two, and all go on from there.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first
stop_together 0 1 2; for n in 0 1; do cp -a $T/n$n/data $T/old$n; done
start 0 1 2; ready 0 1 2; make_dirs later 1; catch_up 2 0 1
stop_together 0 1 2; for n in 0 1; do rm -r $T/n$n/data; mv $T/old$n $T/n$n/data; done
start_and_listen 0 1
from_page 'node rebuild DIR 0 1 --yes' 0 || bug "the rebuild fails"
ready 0 1

ada ls /; [ $? = 4 ] || bug "the rollback raises no alarm"
evidence=$(ada status 2>/dev/null | awk '/^evidence/ { print $2 }')
[ -s "$evidence" ] || bug "status names no evidence file"
ada resume $(ada resume) || bug "resume fails"
save second; all_is_there
start 2; is_left_behind 2
rejoin 2; ready 2
