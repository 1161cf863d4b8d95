#!/bin/bash
# A holder loses its lock in a pause, and then runs `forkguard get` into the mount, which runs that command for it.
# It must not replace the next holder's file. Before the pause it must work, and so must a stranger's once the lock is released.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; ALICE=${PIDS##* }; mount_as bob
echo "Alice's" >$T/alice/staged && : >$T/alice/lock && mkfifo $T/held $T/go $T/done || exit 2
get="$FG --home $C/users/alice get /staged $T/alice"
flock $T/alice/lock sh -c "$get/early; echo >$T/held; read _ <$T/go; $get/live; echo >$T/done; read _ <$T/go" & PIDS="$PIDS $!"; job=$!
read _ <$T/held; kill -STOP $ALICE
exec 9<$T/bob/lock; flock 9 && echo "Bob's" >$T/bob/live || exit 2
kill -CONT $ALICE; echo >$T/go; read _ <$T/done
echo >$T/go; wait $job
for _ in $(seq 100); do $get/strangers 9<&- && break; sleep .1; done # The release follows the last close.
got=$(cd $T/bob && echo $(cat early live strangers)); echo "Bob holds the lock, and reads: $got"; [ "$got" = "Alice's Bob's Alice's" ]
