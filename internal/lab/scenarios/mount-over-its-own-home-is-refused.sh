#!/usr/bin/env bash
# A mount on a folder that holds the device's home would wait for itself. It must be refused in words.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/work && mv $C/users/alice $T/work/.forkguard || exit 2
MOUNTS=$T/work
timeout -s KILL 30 "$FG" --home $T/work/.forkguard mount $T/work 2>$T/log
cat $T/log; grep -q "would hide this device's home" $T/log
