#!/usr/bin/env bash
# B64. A --writeback mount has left a deferred change in Bob's home when the cluster is lost. After the restore and "resume",
# his first "recover" must work. CONTROL=1: nothing is deferred.
. "$(dirname "$0")/restored.bash"
as bob mkdir /w || exit 2
node backup
mount_as bob --writeback
echo first >$T/bob/w/first && sleep .5 || exit 2
if [ -n "$CONTROL" ]; then defer_and_lose_power true; else defer_and_lose_power mkdir $T/bob/w/new; fi
restore_and_resume
as bob recover >$T/said 2>&1 && { echo "recovered"; exit 0; }
echo "after the resume, recover exits with $?: $(head -1 $T/said)"; exit 1
