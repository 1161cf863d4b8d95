#!/usr/bin/env bash
# A holder's "snapshot remove" has checked the mount's locks, and waits for the servers. The mount is paused, and Bob
# gets the lock. The snapshot must not go after that.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice snapshot add kept || exit 2
mount_as alice; ALICE=${PIDS##* }; mount_as bob
mkfifo $T/held || exit 2
(exec 9>$T/alice/lock; flock 9; echo >$T/held; exec sleep 300) & PIDS="$PIDS $!"; disown
read _ <$T/held
kill -9 $(cat $C/nodes/*/pid)
as alice snapshot remove kept & REMOVAL=$!
sleep 1; kill -STOP $ALICE
"$FG" dev up $C >/dev/null 2>&1 && flock -w 30 $T/bob/lock true && as bob snapshot list | grep -qw kept || exit 2
kill -CONT $ALICE; wait $REMOVAL
as bob snapshot list | grep -qw kept || { echo "the snapshot was removed after Bob had got the lock"; exit 1; }
