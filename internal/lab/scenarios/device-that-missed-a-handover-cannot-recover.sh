#!/usr/bin/env bash
# Open bug: expected to fail.
# After a backup, bob saves a file and stops work. Ada then hands over to dave, and the cluster is restored.
. "$(dirname "$0")/runbook.bash"
enrol() {
  local home=$1 user=$2; shift 2
  as $home join --user $user --device $home $(ada invite) >$T/request 2>$T/said || exit 2
  ada approve "$@" --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
}
found 0; start 0; ready 0; enrol bob bob; enrol dave dave; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
echo x | as bob put - /x || exit 2
ada user admin dave yes && as dave user admin ada no --appointees keep >/dev/null && ada ls / || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
ada ls / 2>/dev/null && exit 2
ada user admin dave yes && as dave resume $(as dave resume) || exit 2
as bob recover && exit 0
# The way out that the README gives.
ada recover && as dave user admin ada yes && ada resume $(ada resume) && as bob recover || exit 2
bug "bob could not recover until ada was an administrator again and had resumed"
