#!/bin/bash
# Nobody countersigns a job's "cache serve --stale". It serves no more hits once that is overdue. CONTROL=1 leaves out --stale.
. "$(dirname "$0")/lib.bash"
keyed
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob || exit 2
echo hello | as bob put - /cache/cache-entries/key && token=$(as bob token create --countersigned /cache 2>/dev/null) || exit 2
stale=10m; [ "$CONTROL" = 1 ] && stale=0
FORKGUARD_TOKEN=$token "$FG" --home $T/job cache serve /cache --stale $stale >$T/url 2>$T/said & PIDS=$!; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done; url=$(cat $T/url)/key
curl -sf "$url?[1-300]" >/dev/null || exit 2
sleep 13
curl -sf $url >/dev/null || exit 0
echo "a job that nobody has confirmed for 13 s still serves hits"; exit 1
