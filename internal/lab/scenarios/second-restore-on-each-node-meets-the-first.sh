#!/usr/bin/env bash
# As second-restore-meets-the-first, but by `node restore` on each of the two. They cannot tell that the third has no
# later saves of theirs, so they wait and say why. They must not be told to give way, and a rebuild must keep all they have.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/old >/dev/null || exit 2
save b
"$FG" node backup $T/n0 $T/new >/dev/null || exit 2
stop 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/old >/dev/null || exit 2; done
start 0 1 2; ready 0 1 2; stop 0 1 2

for n in 0 1; do empty $n; "$FG" node restore $T/n$n $T/new >/dev/null || exit 2; done
start 0 1 2
await "cluster status says why nothing is served" status_says "node 2 is in another cluster"
must_rebuild 0 0 1
ready 0 1; is_left_behind 2
! grep "left behind\|node rejoin" $T/log[01] || bug "a node that was rightly restored is told to give way"
all_is_there; save c
rejoin 2; ready 0 1 2
