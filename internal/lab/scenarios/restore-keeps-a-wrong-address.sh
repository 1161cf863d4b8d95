#!/usr/bin/env bash
# After a backup, a node is given an address at which it does not listen. A rebuild must not go on with that,
# and once it is told where the node is, the others must find it there.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
ada node add $(sed s/:7402/:7499/ $T/name2) >/dev/null 2>&1 || exit 2
await "the nodes know the wrong address" grep -q 7499 $T/n0/membership
crash 0 1 2
for n in 0 1 2; do empty $n; done
start_and_listen 1 2
refuses "node 2 does not answer at 127.0.0.1:7499" 0 0 1 2 --backup $T/backup
must_rebuild 0 0 1 $(cat $T/name2) --backup $T/backup
start 0; ready 0 1 2
ada resume $(ada resume) || bug "resume fails"
crash 1
save b
all_is_there
