#!/usr/bin/env bash
# The cluster and the only administrator's laptop are lost. She had made a snapshot since the backup. She joins with a colleague's
# invitation, and "root claim --alone" must work, though that names a policy which was cut off. CONTROL=1: no snapshot.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; save before
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
[ -n "$CONTROL" ] || ada snapshot add nightly >/dev/null || exit 2
echo late | as bob put - /late || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
for attempt in 1 2; do
  as new join --user ada --device new "$(as bob invite 2>/dev/null)" >/dev/null 2>&1 || exit 2
  as new root claim --alone && as new resume "$(as new resume)" && as bob recover && exit 0
done
echo "the root key cannot put a new device in office"; exit 1
