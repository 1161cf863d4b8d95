#!/usr/bin/env bash
# A holder loses its lock on a mount in a pause, and then runs put, rm, mv and mkdir on the same home. They must fail and
# change nothing. Before the pause they must work, and so must a stranger's once the lock is released. Until then status names it.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; ALICE=${PIDS##* }; mount_as bob
echo "Alice's" >$T/staged && : >$T/alice/lock && mkfifo $T/held $T/go $T/done || exit 2
fg="$FG --home $C/users/alice"
flock $T/alice/lock sh -c "$fg put $T/staged /early; echo >$T/held; read _ <$T/go
  $fg put $T/staged /live || $fg rm /live || $fg mv /live /moved || $fg mkdir /dir; echo \$? >$T/done; read _ <$T/go" & PIDS="$PIDS $!"; job=$!
read _ <$T/held; kill -STOP $ALICE
exec 9<$T/bob/lock; flock 9 && echo "Bob's" >$T/bob/live || exit 2
kill -CONT $ALICE; echo >$T/go; read code <$T/done
$fg put $T/staged /refused 9<&-; $fg status 9<&- | grep "lost.locks.*process $job on \"/lock\"" || exit 1
echo >$T/go; wait $job
for _ in $(seq 100); do $fg status 9<&- | grep -q lost.locks || break; sleep .1; done # The release follows the last close.
$fg put $T/staged /strangers 9<&-
got=$(cd $T/bob && echo $(ls; cat early live strangers)); echo "The last command exited with $code. Bob reads: $got"
[ $code != 0 ] && [ "$got" = "early live lock strangers Alice's Bob's Alice's" ]
