#!/usr/bin/env bash
# A restore was a mistake, and each node gets back the data that was moved aside. All are then left behind, and
# none has a cluster to rejoin. They must name a way on that keeps their saves, and `node rejoin` must not be it.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
save b; stop 0 1 2
for n in 0 1 2; do mv $T/n$n/data $T/aside$n; mkdir $T/n$n/data; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2; ready 0 1 2; stop 0 1 2
for n in 0 1 2; do rm -r $T/n$n/data; mv $T/aside$n $T/n$n/data; done

start_and_listen 0 1 2; is_left_behind 0
! "$FG" node rejoin $T/n0 2>$T/said || bug "a node sets its ledger aside though there is no cluster to join"
said "node rebuild"
must_rebuild 0 0 1 2 --from 0
ready 0 1 2; all_is_there
