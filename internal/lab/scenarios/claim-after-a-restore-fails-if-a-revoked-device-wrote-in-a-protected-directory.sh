#!/usr/bin/env bash
# Carol saved last in a protected directory, and was revoked after the backup. The cluster and the only administrator's
# laptop are lost. A new device's "root claim" must work, and revoke her again. CONTROL=1: the directory is not protected.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; enrol carol
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
ada mkdir /p && ada rule set /p --writers everyone $([ -n "$CONTROL" ] || echo --protected) && echo x | as carol put - /p/f || exit 2
"$FG" node backup $T/n0 $T/backup >/dev/null && ada revoke carol && echo late | as bob put - /late || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
as new join --user ada --device new "$(as bob invite 2>/dev/null)" >/dev/null 2>&1 || exit 2
as new root claim --alone && as new resume "$(as new resume)" && as bob recover && [ "$(as bob cat /p/f)" = x ] &&
  as new user list | grep -q 'carol.*revoked' && exit 0
echo "BUG: the root key cannot put a new device in office"; exit 1
