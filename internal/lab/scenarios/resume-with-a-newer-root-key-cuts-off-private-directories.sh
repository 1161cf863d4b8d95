#!/usr/bin/env bash
# A72, B64. After a restore, "root claim" with a root key that is newer than the backup gets no directory's key. It must say so,
# and a claim with an older one must then get them. CONTROL=1: the backup knows the new key.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; enrol carol
ada mkdir /hr && ada rule set /hr --readers ada && echo salaries | ada put - /hr/pay || exit 2
backup() { "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2; }
backup
ada root replace root $T/new-root-key >/dev/null 2>&1 || exit 2
[ -z "$CONTROL" ] || backup
echo late | as bob put - /late || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
take_over() { as bob root claim --alone && as bob resume "$(as bob resume)"; }
# It would be right to refuse, and to ask for a key that the backup knows.
FORKGUARD_ROOT_KEY=$T/new-root-key take_over || FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key take_over || exit 1
[ "$(as bob cat /hr/pay)" = salaries ] || { echo "the claim and the resume succeeded, and nobody can read /hr"; exit 1; }
