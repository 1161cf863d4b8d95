#!/usr/bin/env bash
# The servers give the jobs of a countersigned token a history of their own. A "go build" that takes packages from that history
# fails, as "ls" does. CONTROL=1 has honest servers. Needs the go command, and root for a network namespace.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
keyed
ip link set lo up || exit 2
"$FG" dev up $C --nodes 1 --hostile --users alice,ci,watch1,watch2 >/dev/null 2>&1 || exit 2
as alice cache create /cache/go --writers ci || exit 2
for i in 1 2; do
  "$FG" --home $C/users/watch$i listen 127.0.0.1:707$i 2>$T/watch$i.log & PIDS="$PIDS $!"; disown
  as alice listener add watch$i 127.0.0.1:707$i || exit 2
done
build() { (cd $T && GOFLAGS= GOTOOLCHAIN=local GOCACHE=$T/gocache GOCACHEPROG="$FG --home $1 cache go /cache/go" go build -v container/list); }
build $C/users/ci || exit 2
token=$(as ci token create /cache/go) || exit 2
FORKGUARD_TOKEN=$token "$FG" --home $T/honest ls /cache/go >/dev/null || exit 2
[ -n "$CONTROL" ] || "$FG" dev attack $C fork ci || exit 2
# The listeners are paused, as if the network kept them from the jobs. Their answers could otherwise raise an alarm.
[ -n "$CONTROL" ] || kill -STOP $PIDS
FORKGUARD_TOKEN=$token build $T/builder 2>$T/said; code=$?
cat $T/said
grep -qx container/list $T/said && exit 0 # it took nothing from the cache
FORKGUARD_TOKEN=$token "$FG" --home $T/lister --timeout 3s ls /cache/go >/dev/null; other=$?
[ $code = 0 ] && [ $other != 0 ] || exit 0
echo "go build used cache entries of a forked, unconfirmed history and exited with 0, where ls exits with $other"
exit 1
