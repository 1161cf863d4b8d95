#!/usr/bin/env bash
# A holder loses its lock on a mount in a pause, and then runs put on the same home, in a new PID namespace. That must change nothing.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && unshare -pf true || exit 2
mount_as alice; ALICE=${PIDS##* }; mount_as bob
echo "Alice's" >$T/staged && : >$T/alice/lock && mkfifo $T/held $T/go $T/done || exit 2
flock $T/alice/lock sh -c "echo >$T/held; read _ <$T/go
  unshare -pf $FG --home $C/users/alice put $T/staged /live; echo >$T/done" & PIDS="$PIDS $!"
read _ <$T/held; kill -STOP $ALICE
exec 9<$T/bob/lock; flock 9 && echo "Bob's" >$T/bob/live || exit 2
kill -CONT $ALICE; echo >$T/go; read _ <$T/done
got=$(as bob cat /live) || exit 2
echo "Bob reads: $got"
[ "$got" = "Bob's" ]
