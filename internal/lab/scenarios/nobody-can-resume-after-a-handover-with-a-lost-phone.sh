#!/usr/bin/env bash
# After a backup, ada revokes dave's phone, sets a rule and hands over to him. Her device does not hear of her
# demotion. The cluster is restored. He must be able to resume, and the phone must gain nothing.
. "$(dirname "$0")/runbook.bash"
enrol() {
  local home=$1 user=$2; shift 2
  as $home join --user $user --device $home $(ada invite) >$T/request 2>$T/said || exit 2
  ada approve "$@" --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
}
found 0; start 0; ready 0; enrol bob bob; enrol dave dave; enrol phone dave --add-device; save a
as phone ls / >/dev/null && "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
ada revoke dave/phone >/dev/null && ada rule set / --writers ada,bob,dave || exit 2
ada user admin dave yes && as dave user admin ada no --appointees keep >/dev/null || exit 2
echo x | as bob put - /x || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
ada ls / 2>/dev/null && exit 2
ada user admin bob yes 2>/dev/null && bug "ada has appointed somebody who was no administrator"
as dave resume $(as dave resume) || bug "dave cannot resume"
as phone ls / && bug "the lost phone is an administrator's"
ada ls / 2>/dev/null && bug "ada's alarm has ended with no recovery"
as bob recover --save-again && as bob cat /x || bug "bob cannot recover"
ada recover || bug "ada cannot recover"
ada user admin bob yes && bug "ada is an administrator again"
as dave check >/dev/null || bug "check fails"
