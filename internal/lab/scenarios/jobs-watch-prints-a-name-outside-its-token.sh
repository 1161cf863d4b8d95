#!/bin/bash
# A colleague moves a file out of a job's directory. The job's "watch" does not print its new name. CONTROL=1 removes the file
# instead.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo x | as alice put - /in/f && token=$(as alice token create /in 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$token "$FG" --home $T/job watch /in >$T/said 2>&1 & PIDS=$!; disown
await() { for _ in $(seq 100); do grep -q "$1" $T/said && return; sleep .1; done; exit 2; }
await watching
if [ "$CONTROL" = 1 ]; then as alice rm /in/f; else as alice mv /in/f /merger-plan; fi || exit 2
await /in/f
grep merger-plan $T/said || exit 0
exit 1
