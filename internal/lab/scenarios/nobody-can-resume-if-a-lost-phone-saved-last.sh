#!/usr/bin/env bash
# Dave's phone saves in a protected directory. After a backup, ada revokes it and hands over to him. The cluster is restored.
. "$(dirname "$0")/runbook.bash"
enrol() {
  local home=$1 user=$2; shift 2
  as $home join --user $user --device $home $(ada invite) >$T/request 2>$T/said || exit 2
  ada approve "$@" --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
}
found 0; start 0; ready 0; enrol dave dave; enrol phone dave --add-device
ada mkdir /p && ada rule set /p --writers ada,dave --protected && echo p | as phone put - /p/f || exit 2
"$FG" node backup $T/n0 $T/backup >/dev/null && ada revoke dave/phone >/dev/null || exit 2
ada user admin dave yes && as dave user admin ada no --appointees keep >/dev/null && ada ls / >/dev/null || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
ada ls / 2>/dev/null && exit 2
as dave resume $(as dave resume) || bug "dave cannot resume"
as phone --timeout 5s ls / && bug "the lost phone works again"
ada recover && [ "$(ada cat /p/f)" = p ] || bug "ada cannot recover"
