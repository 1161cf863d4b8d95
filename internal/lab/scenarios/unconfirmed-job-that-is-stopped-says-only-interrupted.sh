#!/usr/bin/env bash
# Nobody confirms what a countersigned job's "cache serve" was shown. When a signal stops it, it says so and exits with 3.
# CONTROL=1 uses an unattended token, and must then end with 0.
. "$(dirname "$0")/lib.bash"
keyed
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
kind=--countersigned want=3; [ -n "$CONTROL" ] && kind=--unattended want=0
as alice cache create /cache --writers bob && TOKEN=$(as bob token create $kind /cache) || exit 2
FORKGUARD_TOKEN=$TOKEN "$FG" --home $T/job cache serve /cache >$T/url 2>$T/said & server=$!; PIDS="$PIDS $server"
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done
curl -sf -X PUT -d hello $(cat $T/url)/abcd01 && [ "$(curl -sf $(cat $T/url)/abcd01)" = hello ] || exit 2
kill -TERM $server; wait $server; code=$?
[ $code = $want ] && exit 0
echo "an unconfirmed job's cache serve exited with $code, and said only: $(cat $T/said)"
exit 1
