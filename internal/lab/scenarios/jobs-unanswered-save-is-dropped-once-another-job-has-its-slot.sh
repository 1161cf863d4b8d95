#!/usr/bin/env bash
# In any home, a save that was unanswered when its command ended is sent again by the next command, which says how it ended.
# A job's `put` gets no answer, and says that the next command settles it. Another job of the token then saves something else. The first
# job's next command drops the save, and says that "another copy of this home may have saved it: its outcome is unknown". There is no copy.
# CONTROL=1 has a device save in place of the other job.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /ci && token=$(as bob token create --unattended /ci 2>/dev/null) || exit 2
first=(env FORKGUARD_TOKEN=$token "$FG" --home $T/job1) next=(env FORKGUARD_TOKEN=$token "$FG" --home $T/job2)
[ -z "$CONTROL" ] || next=("$FG" --home $C/users/carol)
"${first[@]}" watch /ci/other >/dev/null 2>$T/err & host=$!; PIDS=$host
for _ in $(seq 600); do grep -q watching $T/err && break; sleep .1; done
"$FG" dev down $C; echo result | "${first[@]}" --timeout 2s put - /ci/result 2>$T/put; cat $T/put; grep -q "may still apply" $T/put || exit 2
kill $host; wait $host; "$FG" dev up $C >/dev/null 2>&1
sleep 4; echo other | "${next[@]}" put - /ci/other || exit 2
sleep 4; "${first[@]}" ls /ci >/dev/null 2>$T/ls || exit 2
cat $T/ls; [ "$(as carol cat /ci/result)" = result ] || { grep -q "not saved" $T/ls && ! grep -q unknown $T/ls; }
