#!/usr/bin/env bash
# A62, B64. A restore cuts off a "root claim --alone". After "resume", those whom it had dismissed must still be enrolled.
# CONTROL=1: the claim is in the backup.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; enrol carol
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
backup() { "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2; }
ada user admin bob yes 2>/dev/null && ada user admin carol yes 2>/dev/null || exit 2
backup
as carol root claim --alone 2>/dev/null || exit 2
[ -z "$CONTROL" ] || backup
echo "a day's work" | as bob put - /report && as carol ls / >/dev/null || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
as carol resume "$(as carol resume)" || exit 2
as bob recover --save-again
[ "$(as carol cat /report)" = "a day's work" ] || { as carol user list; echo "Bob is shut out"; exit 1; }
