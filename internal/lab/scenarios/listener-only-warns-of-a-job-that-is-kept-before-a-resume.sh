#!/usr/bin/env bash
# An administrator resumes, and the servers keep a token's jobs on a branch from before that. The listener should raise the alarm, and only warns.
# See journal/bugs/an-unattended-job-can-be-discarded.md. Needs root, for a network namespace.
# Open bug: expected to fail.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
soon() { local end=$((SECONDS + 120)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
reports() { echo built | FORKGUARD_TOKEN=$token "$FG" --home "$(mktemp -dp $T)" put - /out/f; grep -qi 'alarm\|may have forked' $T/watch.log; }
ip link set lo up && "$FG" dev up $C --nodes 1 --hostile --users alice,bob,watch >/dev/null 2>&1 || exit 2
keyed /out && as alice listener add watch 127.0.0.1:7070 && token=$(as bob token create --unattended /out) || exit 2
"$FG" dev attack $C fork bob && head=$(as alice resume) && as alice resume $head && as watch ls / >/dev/null || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 2>$T/watch.log & PIDS="$PIDS $!"; disown
soon grep -q 'swapping notes' $T/watch.log && soon reports || exit 2
grep -q ALARM $T/watch.log || { echo "the listener only warns"; exit 1; }
