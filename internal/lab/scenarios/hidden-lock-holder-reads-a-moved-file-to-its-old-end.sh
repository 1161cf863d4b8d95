#!/usr/bin/env bash
# A mount is in a PID namespace, and cannot see the program that has a file open. Another machine moves that file
# and makes it longer. Once the program has taken its lock, sendfile must give all of it.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mkdir $T/alice; MOUNTS=$T/alice
unshare --pid --kill-child "$FG" --home $C/users/alice mount $T/alice 2>$T/log & PIDS=$!; disown
for _ in $(seq 600); do mountpoint -q $T/alice && break; sleep .1; done
echo short | as bob put - /f && exec 3<$T/alice/f || exit 2
as bob mv /f /moved && echo a longer version | as bob put - /moved || exit 2
python3 -c 'import fcntl, os; fcntl.flock(3, fcntl.LOCK_EX); os.sendfile(1, 3, 0, 100)' >$T/seen || exit 2
exec 3>&-
[ "$(cat $T/seen)" = "a longer version" ] || { echo "BUG: the holder read '$(cat $T/seen)'"; exit 1; }
