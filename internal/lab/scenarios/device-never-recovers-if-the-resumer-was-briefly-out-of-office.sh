#!/usr/bin/env bash
# A65, B64. Bob last worked while Ada was out of office. She was put back, and resumes after a restore. He must be able to recover.
# CONTROL=1: he has seen her return.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; enrol carol
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
ada user admin carol yes 2>/dev/null && "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
as carol root claim --alone 2>/dev/null && echo work | as bob put - /report && as carol user admin ada yes 2>/dev/null && ada ls / || exit 2
[ -z "$CONTROL" ] || as bob ls / || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
ada resume "$(ada resume 2>/dev/null)" 2>/dev/null && as carol recover 2>/dev/null && ada snapshot add nightly || exit 2
as bob recover --save-again && exit 0
as carol resume "$(as carol resume 2>/dev/null)" 2>/dev/null || exit 2
as bob recover --save-again || { echo "Bob cannot recover"; exit 1; }
