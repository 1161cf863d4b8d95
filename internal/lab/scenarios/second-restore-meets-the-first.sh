#!/usr/bin/env bash
# Three nodes are restored from too old a backup, and then two of them from the right one, while the third is away.
# The two must serve, and the third must be the one that is told to give way.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/old >/dev/null || exit 2
save b
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
stop 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/old >/dev/null || exit 2; done
start 0 1 2; ready 0 1 2; stop 0 1 2

empty 0; empty 1; start_and_listen 1
rebuild 0 0 1 --backup $T/backup && [ -z "$(ls $T/n0/data)" ] || bug "the plan cannot be shown without a change"
from_page 'node rebuild .*--backup' 0 || bug "the rebuild fails"
start 0 2; ready 0
await "node 1 serves" status_says "^1 .* ready"
is_left_behind 2
! grep "left behind\|node rejoin" $T/log[01] || bug "a node that was rightly restored is told to give way"
all_is_there; save c
rejoin 2; ready 0 1 2
