#!/bin/bash
# A home is mounted while its "cache serve" is taking an entry. The upload must still be stored. CONTROL=1 mounts nothing.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob >/dev/null || exit 2
"$FG" --home $C/users/bob --timeout 2m cache serve /cache >$T/url 2>$T/err & PIDS="$PIDS $!"; disown
for _ in $(seq 1200); do [ -s $T/url ] && break; sleep .1; done
url=$(cat $T/url); mkfifo $T/pipe
curl -sS --noproxy '*' -m 240 -o /dev/null -w '%{http_code}' -T - $url/key <$T/pipe >$T/code & curl=$!
exec 7>$T/pipe; head -c 20000000 /dev/urandom >&7 || exit 2
if [ -z "${CONTROL:-}" ]; then
  mkdir $T/bob; MOUNTS=$T/bob
  "$FG" --home $C/users/bob --timeout 2m mount $T/bob 2>$T/bob.log 7>&- & PIDS="$PIDS $!"; disown
  for _ in $(seq 1200); do grep -q 'mounted on\|waiting for' $T/bob.log && break; sleep .1; done
fi
head -c 1000 /dev/urandom >&7; exec 7>&-; wait $curl
size=$(curl -sf --noproxy '*' -m 240 $url/key | wc -c)
echo "the upload gave $(cat $T/code), and the entry has $size bytes"
[ $size = 20001000 ]
