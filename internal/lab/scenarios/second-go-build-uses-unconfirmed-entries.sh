#!/usr/bin/env bash
# Nobody confirms the history that a countersigned job's hits came from. A retry of the build in that home does not succeed on the
# entries in the local folder. CONTROL=1 has two colleagues' devices connected. Needs the go command.
. "$(dirname "$0")/lib.bash"
keyed
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice cache create /cache/go --writers bob || exit 2
build() { (cd $T && GOFLAGS= GOTOOLCHAIN=local GOCACHE=$T/gocache GOCACHEPROG="$FG --home $1 cache go /cache/go" go build -v container/list); }
build $C/users/bob && token=$(as bob token create --countersigned /cache/go) || exit 2
for user in ${CONTROL:+alice carol}; do
  "$FG" --home $C/users/$user watch / >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
  sleep 1
done
FORKGUARD_TOKEN=$token build $T/job
FORKGUARD_TOKEN=$token build $T/job 2>$T/said || exit 0
grep -qx container/list $T/said && exit 0 # it compiled the package itself
FORKGUARD_TOKEN=$token "$FG" --home $T/job --timeout 5s ls /cache/go >/dev/null && exit 0
echo "the second build used entries from an unconfirmed history, and exited with 0 in silence"
exit 1
