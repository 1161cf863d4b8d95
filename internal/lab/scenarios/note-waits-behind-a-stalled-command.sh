#!/usr/bin/env bash
# Open bug: expected to fail.
# "note" needs no server. But it waits for another command of its home, which is waiting for a silent one.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as bob ls / >/dev/null || exit 2
node=$(cat $C/nodes/0/pid) && ours $node && kill -STOP $node || exit 2
"$FG" --home $C/users/bob --timeout 60s mkdir /x >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
sleep 2
timeout 15 "$FG" --home $C/users/bob note >/dev/null; code=$?
kill -CONT $node
[ $code = 0 ]
