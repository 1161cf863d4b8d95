#!/bin/bash
# The runbooks for ForkguardBackupOld and ForkguardListenerDown. Each alert's condition comes about, and must clear.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; save first
has 0 node_backup_timestamp_seconds -eq 0 || bug "a backup is reported before there is one"
touch $T/file; "$FG" node backup $T/n0 $T/file/backup 2>/dev/null && exit 2
has 0 node_backup_timestamp_seconds -eq 0 || bug "a backup that failed is reported"
began=$EPOCHSECONDS
"$FG" node backup $T/n0 $T/backup >/dev/null || bug "the backup fails"
has 0 node_backup_timestamp_seconds -ge $((began - 1)) || bug "the backup is not reported"

enrol watch; ada listener add watch 127.0.0.1:7070 || exit 2
"$FG" --home $C/users/watch listen 127.0.0.1:7070 --monitor 127.0.0.1:7509 2>$T/log9 & PIDS="$PIDS $!"
await "the listener is connected" has 9 client_connected -eq 1
crash 0
await "the listener says that it reaches no node" has 9 client_connected -eq 0
start 0
await "the listener connects again by itself" has 9 client_connected -eq 1
