#!/usr/bin/env bash
# B131. After "root claim" has failed for an old invitation, it must work with a new one. CONTROL=1 leaves out the first attempt.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
published=$(ada invite 2>/dev/null)
ada user admin bob yes 2>/dev/null && as bob ls / || exit 2
as new join --user ada --device new "$published" >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || as new root claim --alone
as new join "$(as bob invite 2>/dev/null)" >/dev/null 2>&1 || exit 2
as new root claim --alone || { echo "the claim fails with a new invitation too"; exit 1; }
