#!/usr/bin/env bash
# An administrator resumes, and the servers keep a token's jobs on a branch from before that. An honest restore leaves the same receipts,
# so the listener raises no alarm. It warns, and runs its command for alarms.
# See journal/bugs/an-unattended-job-can-be-discarded.md. Needs root, for a network namespace.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
soon() { local end=$((SECONDS + 120)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
reports() { echo built | FORKGUARD_TOKEN=$token "$FG" --home "$(mktemp -dp $T)" put - /out/f; grep -qi 'alarm\|may have forked' $T/watch.log; }
ip link set lo up && "$FG" dev up $C --nodes 1 --hostile --users alice,bob,watch >/dev/null 2>&1 || exit 2
keyed /out && as alice listener add watch 127.0.0.1:7070 && token=$(as bob token create --unattended /out) || exit 2
"$FG" dev attack $C fork bob && head=$(as alice resume) && as alice resume $head && as watch ls / >/dev/null || exit 2
as watch settings on-alarm "echo \"\$FORKGUARD_ALARM\" >$T/told" || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 2>$T/watch.log & PIDS="$PIDS $!"; disown
soon grep -q 'swapping notes' $T/watch.log || exit 2
soon reports || { echo "the listener says nothing"; exit 1; }
soon grep -qs 'may have forked.*a job' $T/told || { echo "the listener has not run its command for alarms"; exit 1; }
! grep -q ALARM $T/watch.log || { echo "a receipt from before a resume has stopped the listener"; exit 1; }
