#!/usr/bin/env bash
# A job's token expires while its mount has a save in flight. No node will admit the job again, so its close must end. Needs python3.
. "$(dirname "$0")/restored.bash"
keyed /out || exit 2
# close_across TTL: pauses the node just before a job's close. It fails if the token has expired before that.
close_across() {
  local token
  token=$(as alice token create --ttl $1s /out 2>/dev/null) || return
  expired=$((SECONDS + $1 + 2))
  mkdir $T/job$1; MOUNTS="$MOUNTS $T/job$1"
  FORKGUARD_TOKEN=$token "$FG" --home $T/home$1 mount $T/job$1 2>$T/job.log & PIDS="$PIDS $!"; disown
  until mountpoint -q $T/job$1; do [ $SECONDS -lt $expired ] || return; sleep .1; done
  python3 - $T/job$1/out/log $(cat $C/nodes/0/pid) $T/written <<'PY' &
import os, signal, sys
os.close(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT))
log = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(log, b"late\n")
os.kill(int(sys.argv[2]), signal.SIGSTOP)
open(sys.argv[3], "w").close()
os.close(log)
PY
  writer=$!; PIDS="$PIDS $writer"
  while [ $SECONDS -lt $expired ]; do sleep .2; done
  [ -e $T/written ] && return
  kill -9 $writer; signal_node CONT; rm -f $T/written; false
}
close_across 5 || close_across 20 || close_across 80 || exit 2
signal_node CONT
timeout 90 tail --pid $writer -f /dev/null && exit 0
cat $T/job.log; echo "close has not returned, though the servers answer"; exit 1
