#!/bin/bash
# An administrator names one listener. Hostile servers then fork bob, who only runs short commands and compares no notes.
# Exit 0 if the listener and then bob's mount have the alarm, and nobody had one before. Needs root (a network namespace of its own).
# ATTACK names another kind of fork.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up || exit 2
soon() { local end=$((SECONDS + 60)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
alarmed() { as $1 status >/dev/null 2>&1; [ $? = 4 ]; }
"$FG" dev up $C --nodes 1 --hostile --users alice,bob,watch >/dev/null 2>&1 || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 2>$T/watch.log & PIDS="$PIDS $!"; disown
soon grep -q 'swapping notes' $T/watch.log && as alice listener add watch 127.0.0.1:7070 || exit 2
for user in alice bob; do echo $user | as $user put - /$user && as $user cat /alice >/dev/null || exit 2; done
for user in alice bob watch; do alarmed $user && { echo "$user has an alarm with honest servers"; exit 1; }; done

"$FG" dev attack $C ${ATTACK:-fork} bob >/dev/null 2>&1 || exit 2
echo true | as alice put - /f; as watch cat /f   # so that the listener has a result from its own side
echo false | as bob put - /f; as bob cat /f
soon alarmed watch || { echo "the listener did not notice"; cat $T/watch.log; exit 1; }
alarmed bob || { rm -f $C/users/bob/reported; mkdir $T/m; MOUNTS=$T/m; "$FG" --home $C/users/bob mount $T/m 2>/dev/null & PIDS="$PIDS $!"; disown; }
soon alarmed bob || { echo "bob was not told"; exit 1; }
echo "the fork was found"
