#!/usr/bin/env bash
# A countersigned job builds with "forkguard cache go", and nobody confirms the history that its hits came from. The
# build is run again in that home, as a retry would be. It takes the same entries from the local folder, compiles
# nothing, prints nothing and exits with 0, though that history is still unconfirmed.
# Breaks A105 and A158 (a countersigned job exits with 0 only once its history is confirmed).
# Cause: internal/access/buildcache/gocache keeps fetched entries whether or not Confirm succeeds, and a local hit starts
# no back; internal/device/job.go, awaitAll, also forgets what earlier runs left unconfirmed.
# CONTROL=1 has two colleagues' devices connected. Needs the go command.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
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
