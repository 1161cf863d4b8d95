#!/usr/bin/env bash
# A job runs "go build" with the shared cache while its "put" has the home. The servers are well, so the build must succeed. Needs the go command.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob >/dev/null && keyed /out || exit 2
token=$(as bob token create /cache /out 2>/dev/null) || exit 2
endless() { while head -c 1M /dev/urandom; do sleep .1; done; }
FORKGUARD_TOKEN=$token GOMAXPROCS=1 "$FG" --home $T/job put - /out/image < <(endless) & put=$!; PIDS="$PIDS $put"; disown
until [ "$(cat $C/nodes/0/data/blocks/*.pack1 2>/dev/null | wc -c)" -gt 1000000 ]; do kill -0 $put || exit 2; sleep .1; done
cd $T && FORKGUARD_TOKEN=$token GOFLAGS= GOTOOLCHAIN=local GOCACHE=$T/gocache GOCACHEPROG="$FG --home $T/job --timeout 10s cache go /cache" go build container/list || exit 1
kill -0 $put || exit 2 # or the build did not run beside it
