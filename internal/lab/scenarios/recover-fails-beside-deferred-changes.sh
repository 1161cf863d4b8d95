#!/usr/bin/env bash
# A --writeback mount has left a deferred change in Bob's home when the cluster is lost. After the restore and the administrator's
# "resume", his "recover" exits with 4, and tells him to wait for a resume and run "recover". Only a second one works. Breaks B64.
# Cause: afterDeferred (internal/cli/home.go) runs SaveDeferred before "recover" too, and returns the alarm that this has just raised.
# CONTROL=1: nothing is deferred.
# Open bug: expected to fail.
. "$(dirname "$0")/restored.bash"
as bob mkdir /w || exit 2
node backup
mount_as bob --writeback
echo first >$T/bob/w/first && sleep .5 || exit 2
if [ -n "$CONTROL" ]; then defer_and_lose_power true; else defer_and_lose_power mkdir $T/bob/w/new; fi
restore_and_resume
as bob recover >$T/said 2>&1 && { echo "recovered"; exit 0; }
echo "after the resume, recover exits with $?: $(head -1 $T/said)"; exit 1
