#!/usr/bin/env bash
# A job under "flock lock" has read a file. Its mount is killed and mounted again in place, as the systemd unit does. Bob gets the lock and
# saves a change. The job has neither unlocked nor closed, and goes on to save by path. That must not erase Bob's change.
# CONTROL=1: the mount is paused instead.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob; A=$T/alice; B=$T/bob
echo start >$A/list && touch $A/lock && mkfifo $T/read $T/go || exit 2
flock $A/lock bash -c "old=\$(cat $A/list); echo >$T/read; read <$T/go; printf '%s\nalice\n' \"\$old\" >$A/new && mv $A/new $A/list" 2>/dev/null & JOB=$!; PIDS="$PIDS $JOB"
read <$T/read
if [ "$CONTROL" = 1 ]; then kill -STOP $ALICE; else
  kill -9 $ALICE; sleep .5
  "$FG" --home $C/users/alice mount $A 2>$T/again.log & PIDS="$PIDS $!"; disown
  for _ in $(seq 100); do grep -q mounted $T/again.log && break; sleep .1; done; [ -e $A/list ] || exit 2
fi
flock -w 30 $B/lock bash -c "echo bob >>$B/list" || exit 2
[ "$CONTROL" = 1 ] && kill -CONT $ALICE
echo >$T/go; wait $JOB; code=$?
grep -q bob $B/list || { echo "a holder that had lost its lock erased the next holder's change, and ended with $code:" $(cat $B/list); exit 1; }
