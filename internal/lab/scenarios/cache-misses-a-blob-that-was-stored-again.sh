#!/usr/bin/env bash
# A promised blob is evicted, freed under a short retention, and stored again. "cache serve" then serves the new entry. CONTROL=1
# makes no action hit first.
. "$(dirname "$0")/lib.bash"
web() { curl -s --noproxy '*' "$@"; }
"$FG" dev up $C >/dev/null 2>&1 && as alice cache create /cache --writers alice,bob >/dev/null 2>&1 || exit 2
"$FG" --home $C/users/bob cache serve /cache --timeout 30s >$T/serve 2>&1 & PIDS="$PIDS $!"; disown
for _ in $(seq 200); do url=$(grep -o -m1 'http://[^ ]*' $T/serve) && break; sleep .1; done; url=${url%/}
head -c 100000 /dev/urandom > $T/blob; hash=$(sha256sum < $T/blob | cut -c1-64); entry=/cache/cache-entries/cas%2F$hash
printf '\x12\x44\x12\x42\x0a\x40%s' $hash > $T/result # an ActionResult with one output file
web -f -T $T/blob $url/cas/$hash && web -f -T $T/result $url/ac/action || exit 2
[ -n "${CONTROL:-}" ] || web -f -o /dev/null $url/ac/action || exit 2
as alice snapshot add before >/dev/null && as alice retention 4s >/dev/null 2>&1 && as alice rm $entry || exit 2
for i in $(seq 200); do
  as alice check --at before $entry 2>&1 | grep -q 'not kept' && break
  [ $i = 200 ] && exit 2
  echo $i | as alice put - /tick; sleep 1
done
web -f -T $T/blob $url/cas/$hash && as carol cat $entry 2>/dev/null | cmp - $T/blob || exit 2
status=$(web -o $T/got -w '%{http_code}' $url/cas/$hash)
cmp -s $T/got $T/blob && exit 0
echo "the cache gives $status for a blob that it has just stored"; exit 1
