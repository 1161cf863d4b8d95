#!/usr/bin/env bash
# A mount is in a PID namespace, and cannot see its programs. One has a directory open, and its input comes from a file in it.
# Another machine moves the directory. Opening /dev/stdin must still work.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as bob mkdir /run || exit 2
mkdir $T/alice; MOUNTS=$T/alice
unshare -pf --kill-child "$FG" --home $C/users/alice mount $T/alice 2>$T/log & PIDS=$!; disown
for _ in $(seq 600); do mountpoint -q $T/alice && break; sleep .1; done
echo line | as bob put - /run/log && exec 3<$T/alice/run 4<$T/alice/run/log && as bob mv /run /moved || exit 2
[ "$(cat /dev/stdin <&4)" = line ]
