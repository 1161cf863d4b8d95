#!/usr/bin/env bash
# Other files alone fill a quota above a build cache. A refused upload evicts nothing, since that would make no room. CONTROL=1
# sets a quota that leaves room.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice cache create /team/cache --writers bob >/dev/null 2>&1 || exit 2
head -c 200000 /dev/urandom | as alice put - /team/other || exit 2
"$FG" --home $C/users/bob cache serve /team/cache --timeout 30s >$T/serve 2>&1 & PIDS="$PIDS $!"; disown
for _ in $(seq 200); do url=$(grep -o -m1 'http://[^ ]*' $T/serve) && break; sleep .1; done; url=${url%/}
for i in $(seq 20); do curl -sf --noproxy '*' -X PUT -d entry$i $url/k$i || exit 2; done
as alice quota set --bytes $([ -n "${CONTROL:-}" ] && echo 1MB || echo 100KB) /team >/dev/null 2>&1 || exit 2
curl -s --noproxy '*' -X PUT -d more -w 'PUT: %{http_code}\n' $url/more
left=$(as alice ls /team/cache/cache-entries | wc -l)
[ $left -gt 0 ] && exit 0
echo "one refused upload evicted all 20 entries of the cache, which could free no room"; exit 1
