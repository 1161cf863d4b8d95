#!/usr/bin/env bash
# Under --writeback Alice makes a file by appending, and then another, while the server is paused. Her mount is
# killed. Nobody else has changed anything, so her next command must save both.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mount=${PIDS##* }
D=$T/alice/d; mkdir $D; sleep 2.5
for i in $(seq 10); do echo $i >$D/warm; sleep .1; done; sync $D
node=$(cat $C/nodes/*/pid)
kill -STOP $node
timeout 5 sh -c "echo one | tee -a $D/log; sleep .2; echo two >$D/later"; deferred=$?
kill -9 $mount; kill -CONT $node; sleep 1
[ $deferred = 0 ] || exit 2
as alice ls /d
[ "$(as bob cat /d/log) $(as bob cat /d/later)" = "one two" ] && [ ! -e $C/users/alice/unsaved ]
