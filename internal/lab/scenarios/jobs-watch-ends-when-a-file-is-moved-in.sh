#!/usr/bin/env bash
# A job's watch reports a file that a colleague moves in from outside the token, and goes on. CONTROL=1 moves the file within the
# token's directory.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
from=/staging/upload; [ -n "${CONTROL:-}" ] && from=/inbox/upload
as alice mkdir /inbox && echo work | as alice put - $from && token=$(as bob token create /inbox 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$token FORKGUARD_HOME=$T/job "$FG" watch /inbox >$T/out 2>&1 & PIDS="$PIDS $!"; disown
for _ in $(seq 200); do grep -q watching $T/out && break; sleep .1; done; grep -q watching $T/out || exit 2
as alice mv $from /inbox/task1 && echo more | as alice put - /inbox/task2 || exit 2
for _ in $(seq 150); do grep -q task2 $T/out && break; sleep .1; done
cat $T/out
grep -q /inbox/task1 $T/out && grep -q /inbox/task2 $T/out && exit 0
echo "a job's watch ended at a rename into its directory, and reported neither that nor the next change"; exit 1
