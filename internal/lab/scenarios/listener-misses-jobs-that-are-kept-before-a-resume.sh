#!/usr/bin/env bash
# An administrator resumes, and the servers keep one token's jobs on a branch from before that. Each job sends its receipt to the
# listener, which says that the history may be forked. CONTROL=1 leaves out the resume. Needs root, for a network namespace.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up || exit 2
"$FG" dev up $C --nodes 1 --hostile --users alice,bob,watch >/dev/null 2>&1 || exit 2
keyed /out && as alice listener add watch 127.0.0.1:7070 && token=$(as bob token create --unattended /out) || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 2>$T/watch.log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do grep -q 'swapping notes' $T/watch.log && break; sleep .1; done
"$FG" dev attack $C fork bob || exit 2
if [ -z "$CONTROL" ]; then head=$(as alice resume) && as alice resume $head || exit 2; fi
as watch ls / >/dev/null || exit 2
for i in $(seq 45); do
  echo $i | FORKGUARD_TOKEN=$token "$FG" --home $T/job$i put - /out/f$i || exit 0
  sleep 1
  grep -qi 'alarm\|warning' $T/watch.log && exit 0
done
[ -z "$(as alice ls /out)" ] || exit 2
echo "45 forked jobs succeeded in 45 s, their saves reach nobody, and the listener has said nothing"
exit 1
