#!/usr/bin/env bash
# A job watches its token's directory, which has its own readers. The lines have whole paths, though the job has no keys for the
# directories above. CONTROL=1 gives the directory no readers of its own.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir -p /ci/inbox || exit 2
[ -n "${CONTROL:-}" ] || as alice rule set /ci/inbox --readers alice,bob || exit 2
token=$(as bob token create /ci/inbox 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$token FORKGUARD_HOME=$T/job "$FG" watch /ci/inbox >$T/out 2>&1 & PIDS="$PIDS $!"; disown
for _ in $(seq 200); do grep -q watching $T/out && break; sleep .1; done; grep -q watching $T/out || exit 2
echo work | as alice put - /ci/inbox/task || exit 2
for _ in $(seq 200); do grep -q task $T/out && break; sleep .1; done; grep -q task $T/out || exit 2
grep -q /ci/inbox/task $T/out && exit 0
echo "a job's watch gave the path of /ci/inbox/task as $(grep task $T/out | cut -f5)"; exit 1
