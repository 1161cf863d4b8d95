#!/bin/bash
# A watch has given its home to a mount, which is killed while the watch's reader is behind.
# The watch goes on, and must print each change once. CONTROL=1 lets the reader catch up first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null && as alice mkdir /d || exit 2
mkdir $T/src; for i in $(seq 3000); do : >$T/src/$i-$(printf %0150d 0); done
mkfifo $T/pipe
"$FG" --home $C/users/bob watch /d >$T/pipe 2>$T/err & PIDS="$PIDS $!"; disown
exec 7<$T/pipe
await() { for _ in $(seq 1200); do grep -qs "$1" $2 && return; sleep .1; done; cat $T/err; exit 2; }
await watching $T/err
mount_as bob 7<&-; mount=${PIDS##* }
as alice mkdir /d/first && read -r -t 120 _ <&7 || exit 2 # it runs in the mount now
as alice put -r $T/src /d/tree && as alice mkdir /d/second || exit 2
for _ in $(seq 1000); do read -r -t 120 line <&7 || exit 2; echo "$line"; done >$T/lines
follow() { cat <&7 >>$T/lines & PIDS="$PIDS $!"; disown; }
if [ -n "${CONTROL:-}" ]; then follow; await /d/second $T/lines; kill -9 $mount; else kill -9 $mount; follow; fi
as alice mkdir /d/last || exit 2
await /d/last $T/lines
lines=$(grep -c 'write.*/d/tree/' $T/lines)
echo "3000 files were written once each, and the watch has $lines lines for that"
[ $lines = 3000 ]
