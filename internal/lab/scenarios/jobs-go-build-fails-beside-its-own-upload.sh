#!/usr/bin/env bash
# A job runs "go build" with the shared cache while its "put" has the home. The servers are well, so the build must succeed. Needs the go command.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob >/dev/null && keyed /out || exit 2
token=$(as bob token create /cache /out 2>/dev/null) || exit 2
truncate -s 1T $T/image || exit 2 # takes long, and needs no room
FORKGUARD_TOKEN=$token GOMAXPROCS=1 "$FG" --home $T/job put $T/image /out/image & put=$!; PIDS="$PIDS $put"; disown
until ls -l /proc/$put/fd | grep -q $T/image; do kill -0 $put || exit 2; sleep .1; done
cd $T && FORKGUARD_TOKEN=$token GOFLAGS= GOTOOLCHAIN=local GOCACHE=$T/gocache GOCACHEPROG="$FG --home $T/job --timeout 10s cache go /cache" go build container/list || exit 1
