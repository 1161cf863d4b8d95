#!/usr/bin/env bash
# A shell has a lock that a child took for it, and the mount is killed or stopped. Neither a command nor a later
# mount may save until the shell has closed that file, and both must save afterwards. A lock that was released fences nothing.
. "$(dirname "$0")/two.bash"
A=$T/alice
fail() { echo "$*"; exit 1; }
start() { mount_as alice 8>&- 9>&-; ALICE=${PIDS##* }; }
stop() { kill -$1 $ALICE; while kill -0 $ALICE 2>/dev/null; do sleep .05; done; umount -l $A 2>/dev/null; rmdir $A || exit 2; }
start
for signal in KILL TERM; do
  exec 8>$A/released 9>$A/lock && flock 8 && flock -u 8 && flock 9 || exit 2
  for restart in first second; do
    stop $signal
    echo late | as alice put - /list 8>&- 9>&- && fail "after the $restart $signal, a command saved under the lost lock"
    start
    mkdir $A/late && fail "after the $restart $signal, the next mount saved under the lost lock"
    as alice status 8>&- 9>&- | grep "process $$ on" || fail "status does not name the holder"
  done
  exec 9>&-
  echo free | as alice put - /list && echo free >$A/list || fail "nothing is saved though the holder has let go"
done
