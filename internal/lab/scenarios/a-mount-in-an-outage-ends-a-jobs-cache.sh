#!/usr/bin/env bash
# A job mounts its home while its results cannot be confirmed, here for lack of colleagues. Its "cache serve" must go on in the mount,
# and again after that has ended. When it is stopped, it must not succeed.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob >/dev/null && keyed || exit 2
token=$(as bob token create --countersigned /cache 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$token "$FG" --home $T/job cache serve /cache >$T/url 2>$T/err & cache=$!; PIDS="$PIDS $!"
await() {
  until "$@"; do
    kill -0 $cache && [ $SECONDS -lt 180 ] || { cat $T/err; echo "the cache has ended, or hangs"; exit 1; }
    sleep .1
  done
}
answers() { curl -s -m 60 --noproxy '*' -o /dev/null $(cat $T/url)/key; }
await test -s $T/url; await answers
mkdir $T/m; MOUNTS=$T/m
FORKGUARD_TOKEN=$token "$FG" --home $T/job --timeout 120s mount $T/m 2>$T/m.log & mount=$!; PIDS="$PIDS $!"; disown
await grep -q 'mounted on' $T/m.log; await answers
kill -9 $mount; await answers
kill $cache; wait $cache && { echo "the cache has succeeded, though nothing was confirmed"; exit 1; }
exit 0
