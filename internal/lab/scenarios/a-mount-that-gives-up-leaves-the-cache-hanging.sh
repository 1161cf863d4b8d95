#!/bin/bash
# "cache serve" holds a home, where a "cat" is waiting for a slow reader. Somebody tries to mount that home.
# Whether that works or not, the cache must go on answering. CONTROL=1 leaves the cat out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null && as alice cache create /cache --writers bob >/dev/null || exit 2
head -c 8000000 /dev/urandom | as alice put - /big || exit 2
"$FG" --home $C/users/bob --timeout 2m cache serve /cache >$T/url 2>$T/err & PIDS="$PIDS $!"; disown
for _ in $(seq 1200); do [ -s $T/url ] && break; sleep .1; done
url=$(cat $T/url); url=${url%/}
code() { curl -s --noproxy '*' -m 120 -o /dev/null -w '%{http_code}' "$@"; }
[ "$(code -X PUT -d value $url/key)$(code $url/key)" = 200200 ] || exit 2
if [ -z "${CONTROL:-}" ]; then # like "forkguard cat /big | less"
  mkfifo $T/pipe
  "$FG" --home $C/users/bob cat /big >$T/pipe & PIDS="$PIDS $!"; disown
  exec 7<$T/pipe; head -c 1 <&7 >/dev/null
fi
mkdir $T/bob; MOUNTS=$T/bob
"$FG" --home $C/users/bob --timeout 2s mount $T/bob 2>$T/bob.log 7<&- & mount=$!; PIDS="$PIDS $!"; disown
until grep -qs 'mounted on' $T/bob.log || [ ! -e /proc/$mount ]; do sleep .1; done
cat $T/bob.log
got=$(code $url/key)
echo "the cache then gives $got"; cat $T/err
[ $got = 200 ]
