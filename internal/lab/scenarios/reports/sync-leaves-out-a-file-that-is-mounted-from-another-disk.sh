#!/usr/bin/env bash
# docs/sync.md: a sync "leaves out another disk that is mounted below the folder". If a single file is mounted there, as
# containers do with settings and secrets, it is taken for an edit, and replaces the team's file, with exit code 0.
# Cause: only directories are checked for their device and for being mount points (internal/access/synced/scan.go:66 and 74).
# CONTROL=1: the other disk is mounted on the file's directory.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up
mkdir -p folder/app && echo example >folder/app/settings && as bob sync folder /team || broken "first sync"
small_disk private 1m
echo "this machine's own" >private/settings
if control; then from=private to=folder/app; else from=private/settings to=folder/app/settings; fi
MOUNTS="$T/$to $MOUNTS"
mount --bind $from $to || broken "no bind mount"
as bob sync -v folder /team; code=$?
saved_is /team/app/settings example || bug "a file from another disk replaced the team's, and Carol reads it (exit code $code)"
fine "it was left out"
