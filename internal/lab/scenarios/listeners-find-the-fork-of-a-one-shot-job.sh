#!/bin/bash
# A job in an empty home is shown a second history, runs one command and is gone. The listener is cut off from the servers meanwhile.
# Exit 0 if the listener has the alarm once the first history is back. Needs root (a network namespace of its own).
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up || exit 2
soon() { local end=$((SECONDS + 60)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
up() { "$FG" dev up $C "$@" >/dev/null 2>&1; }
job() { FORKGUARD_TOKEN=$token "$FG" --home "$(mktemp -dp $T)" "$@"; }
up --nodes 1 --users alice,watch && keyed /out && as alice listener add watch 127.0.0.1:7070 || exit 2
token=$(as alice token create --unattended /out) && "$FG" dev down $C && cp -a $C/nodes $T/second && up || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 2>$T/watch.log & listener=$!; PIDS="$PIDS $!"; disown
soon grep -q 'swapping notes' $T/watch.log || exit 2
for i in 1 2 3 4 5; do echo true | job put - /out/f || exit 2; done
as watch cat /out/f || { echo "honest jobs have stopped the listener"; exit 1; }

kill -STOP $listener
"$FG" dev down $C && mv $C/nodes $T/first && mv $T/second $C/nodes && up && echo false | job put - /out/f || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/first $C/nodes && up || exit 2
kill -CONT $listener
soon grep -q ALARM $T/watch.log || { echo "the listener did not notice"; exit 1; }
grep -m1 -A2 ALARM $T/watch.log
