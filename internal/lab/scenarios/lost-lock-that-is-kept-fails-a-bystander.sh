#!/bin/bash
# One program on Alice's mount loses a lock, and never lets go. Another's mkdir must succeed. See journal/a-lost-lock-drops-a-bystanders-writes.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob; mkfifo $T/held || exit 2
(exec 9>$T/alice/lock; flock 9; echo >$T/held; exec sleep 300) & PIDS="$PIDS $!"; disown
read _ <$T/held; kill -STOP $ALICE; flock $T/bob/lock true || exit 2; kill -CONT $ALICE
mkdir $T/alice/made || exit 1
