#!/usr/bin/env bash
# Servers give an unattended job a branch of its own. Its save reaches nobody, so it should not exit with 0.
# See journal/bugs/an-unattended-job-can-be-discarded.md.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 --hostile >/dev/null 2>&1 || exit 2
keyed /out && token=$(as bob token create --unattended /out) && "$FG" dev attack $C fork bob || exit 2
echo built | FORKGUARD_TOKEN=$token "$FG" --home $T/job put - /out/f || exit 0
listing=$(as carol ls /out) && [ -z "$listing" ] || exit 2
echo "the job has succeeded, and its save reaches nobody"
exit 1
