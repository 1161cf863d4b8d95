#!/usr/bin/env bash
# A countersigned job runs "cache serve", and nobody confirms what it was shown. When it is stopped, which takes a signal,
# it prints only "interrupted" and exits with 1. Nothing says that the history was unconfirmed, or may be forked.
# "mount" and "watch" do the same.
# Breaks A108 and docs/caches.md ("It says so when it is stopped, and exits with code 3").
# Cause: after a signal, internal/cli/exit.go takes nearly any error for the signal's doing, also that of Confirm, which
# ran under a context of its own (confirming, in internal/cli/token.go).
# CONTROL=1 uses an unattended token, and must then end with 0.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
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
