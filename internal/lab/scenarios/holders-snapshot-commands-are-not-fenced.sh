#!/usr/bin/env bash
# A holder loses its lock on a mount in a pause, and then removes a snapshot and adds one, on the same home. That must change nothing.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice snapshot add kept || exit 2
mount_as alice; ALICE=${PIDS##* }; mount_as bob
: >$T/alice/lock && mkfifo $T/held $T/go $T/done || exit 2
flock $T/alice/lock sh -c "echo >$T/held; read _ <$T/go
  $FG --home $C/users/alice snapshot remove kept; $FG --home $C/users/alice snapshot add late; echo >$T/done" & PIDS="$PIDS $!"
read _ <$T/held; kill -STOP $ALICE
exec 9<$T/bob/lock; flock 9 || exit 2
kill -CONT $ALICE; echo >$T/go; read _ <$T/done
got=$(as bob snapshot list) || exit 2
echo "Bob lists: $got"
grep -qw kept <<<"$got" && ! grep -qw late <<<"$got"
