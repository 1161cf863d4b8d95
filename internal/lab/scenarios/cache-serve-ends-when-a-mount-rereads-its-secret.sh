#!/bin/bash
# "cache serve" got its secret from a pipe. It must go on when its home is mounted. CONTROL=1 uses a plain file.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob >/dev/null || exit 2
echo 0123456789abcdefghij >$T/secret
file=/dev/stdin; [ -z "${CONTROL:-}" ] || file=$T/secret
cat $T/secret | "$FG" --home $C/users/bob --timeout 2m cache serve --secret-file $file /cache >$T/url 2>$T/err & PIDS="$PIDS $!"; disown
for _ in $(seq 1200); do [ -s $T/url ] && break; sleep .1; done
url=$(cat $T/url); url=${url%/}
code() { curl -s --noproxy '*' -m 240 -o /dev/null -w '%{http_code}' "$@"; }
[ "$(code -X PUT -d value $url/key)$(code $url/key)" = 200200 ] || exit 2
mkdir $T/bob; MOUNTS=$T/bob
"$FG" --home $C/users/bob --timeout 2m mount $T/bob 2>$T/bob.log & PIDS="$PIDS $!"; disown
for _ in $(seq 1200); do grep -q 'mounted on' $T/bob.log && break; sleep .1; done
got=$(code $url/key)
echo "the cache then gives $got"; cat $T/err
[ $got = 200 ]
