#!/usr/bin/env bash
# A job starts during a "rekey", and is paused for 16 s while it waits for its keys. It finds them when it wakes. CONTROL=1: the
# job is not paused.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && keyed /out || exit 2
token=$(as bob token create /out 2>$T/err) || { cat $T/err; exit 2; }
as alice rekey >/dev/null 2>&1 & rekey=$!
sleep .7
FORKGUARD_TOKEN=$token "$FG" --home $T/job ls /out 2>$T/err & job=$!; PIDS="$PIDS $job"
sleep .9
[ -n "$CONTROL" ] || { kill -STOP $job || exit 2; sleep 16; }
wait $rekey || exit 2
kill -CONT $job 2>/dev/null
wait $job && { echo "the job went on"; exit 0; }
grep -q 'new keys' $T/err && FORKGUARD_TOKEN=$token "$FG" --home $T/job ls /out || { cat $T/err; exit 2; }
echo "the token has its keys, but its job was told: $(head -1 $T/err)"; exit 1
