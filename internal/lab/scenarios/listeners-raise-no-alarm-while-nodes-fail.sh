#!/bin/bash
# Three listeners are named, of which one is stopped and one never runs. People work while honest nodes are killed and paused.
# Exit 0 if all work succeeds, nobody has an alarm, and the listener then finds a device consistent. Needs root (a network namespace of its own).
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up || exit 2
soon() { local end=$((SECONDS + 90)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
"$FG" dev up $C --users alice,bob,carol,watch,stopped,dead >/dev/null 2>&1 || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 2>$T/watch.log & PIDS="$PIDS $!"; disown
"$FG" --home $C/users/stopped listen 127.0.0.1:7071 2>$T/stopped.log & stopped=$!; PIDS="$PIDS $!"; disown
soon grep -q 'swapping notes' $T/stopped.log && kill -STOP $stopped || exit 2
as alice listener add watch localhost:7070 && as alice listener add stopped 127.0.0.1:7071 && as alice listener add dead 127.0.0.1:7072 || exit 2
work() { for i in 1 2 3; do echo $i | as $1 put - /$1 && [ "$(as $1 cat /$1)" = $i ] || return 1; done; }
for fault in kill pause; do
  work alice & working=$!
  "$FG" dev fault $C $fault leader >/dev/null 2>&1 || exit 2
  work bob && wait $working || exit 1
  "$FG" dev fault $C heal >/dev/null 2>&1 || exit 2
done
kill -9 $stopped
"$FG" --home $C/users/carol watch / >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
isChecked() { as carol status | grep -q 'consistent with watch'; }
soon isChecked || { echo "carol was never found consistent"; cat $T/watch.log; exit 1; }
for user in alice bob carol watch; do as $user status >/dev/null || { echo "$user has an alarm"; exit 1; }; done
