#!/usr/bin/env bash
# Under --writeback Alice closes a file while the server is paused, and her mount is killed. Her disk then flips
# a bit in the length of the log's first entry. Her next command must save the file, or tell of the loss.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mount=${PIDS##* }
D=$T/alice/d; mkdir $D; sleep 2.5
for i in $(seq 10); do echo $i >$D/warm; sleep .1; done; sync $D
node=$(cat $C/nodes/*/pid)
kill -STOP $node
timeout 5 sh -c "mkdir $D/first; sleep .2; echo two >$D/later"; deferred=$?
kill -9 $mount; kill -CONT $node; sleep 1
[ $deferred = 0 ] || exit 2
log=$C/users/alice/deferred
printf '\1' | dd of=$log bs=1 seek=$(($(head -n 1 $log | wc -c) + 1)) conv=notrunc status=none || exit 2
as alice ls /d
[ "$(as bob cat /d/later)" = two ] || as alice status | grep unsaved
