#!/usr/bin/env bash
# "note" and "compare" need no server. They must not wait for another command of their home that waits for a silent one.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as bob ls / >/dev/null && as alice note >$T/note || exit 2
node=$(cat $C/nodes/0/pid) && ours $node && kill -STOP $node || exit 2
"$FG" --home $C/users/bob --timeout 60s mkdir /x >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
sleep 2
timeout 25 "$FG" --home $C/users/bob note >/dev/null; code=$?
timeout 25 "$FG" --home $C/users/bob compare - <$T/note; compared=$?
kill -CONT $node
[ $code = 0 ] && [[ $compared = [05] ]] # Exit code 5 is "unproven".
