#!/usr/bin/env bash
# "log" reads a job's saves once they are cold history, and accuses no honest node. History is cold after 1 s here, for the
# default five minutes (WARM=5m WAIT=600). CONTROL=1: a device does the job's work.
. "$(dirname "$0")/lib.bash"
export FORKGUARD_DEV_WARM_HISTORY=${WARM:-1s}
go build -o $T/traffic "$(dirname "$0")/programs/traffic/main.go" || exit 2
"$FG" dev up $C >/dev/null 2>&1 && keyed /out || exit 2
token=$(as bob token create /out 2>$T/err) || { cat $T/err; exit 2; }
job() { if [ -n "$CONTROL" ]; then as bob "$@"; else FORKGUARD_TOKEN=$token "$FG" --home $T/job "$@"; fi; }
job mkdir /out/dir && echo mine | as alice put - /out/dir/mine || exit 2
for i in 1 2 3; do echo "build $i" | job put - /out/f || exit 2; done
as carol log /out/f >$T/before || exit 2
end=$((SECONDS + ${WAIT:-60}))
while [ $SECONDS -lt $end ]; do
  $T/traffic $C/users/alice 500 || exit 2
  as carol log /out/f >$T/after 2>$T/err; code=$?
  if [ $code = 4 ]; then
    as carol log /out/dir/mine; echo "log of Alice's file in the job's directory: exit $?"
    as alice purge /out/f; echo "purge: exit $?"
    echo "after $SECONDS s, honest nodes are accused (exit 4): $(grep -m1 TAMPERING $T/err)"; exit 1
  fi
  [ $code = 0 ] || { cat $T/err; exit 2; }
  sleep 1
done
echo "the log stayed readable"
