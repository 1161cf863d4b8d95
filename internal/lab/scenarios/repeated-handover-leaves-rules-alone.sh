#!/usr/bin/env bash
# In a backup, the protected /old has an outdated anchor, and dave's phone was the last to save in the protected /p.
# Ada then revokes the phone and hands over to dave, and the cluster is restored. Both rules then need a new anchor,
# which must keep nobody from resuming or recovering.
. "$(dirname "$0")/runbook.bash"
enrol() {
  local home=$1 user=$2; shift 2
  as $home join --user $user --device $home $(ada invite) >$T/request 2>$T/said || exit 2
  ada approve "$@" --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
}
found 0; start 0; ready 0; enrol dave dave; enrol phone dave --add-device
enrol bob bob; enrol tablet dave --add-device
for dir in /old /p; do ada mkdir $dir && ada rule set $dir --writers ada,bob,dave --protected || exit 2; done
echo f | as tablet put - /old/f && ada revoke dave/tablet >/dev/null && echo g | ada put - /old/g || exit 2
echo p | as phone put - /p/f || exit 2
"$FG" node backup $T/n0 $T/backup >/dev/null && ada revoke dave/phone >/dev/null || exit 2
ada user admin dave yes && as dave user admin ada no --appointees keep >/dev/null && ada ls / >/dev/null || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
ada ls / 2>/dev/null && exit 2
echo q | as bob put - /p/g || bug "bob cannot save"
as dave resume $(as dave resume) || bug "dave cannot resume"
as phone --timeout 5s ls / && bug "the lost phone works again"
as bob cat /p/g || bug "bob cannot go on"
ada recover && ada cat /old/f && ada cat /p/f || bug "ada cannot recover"
as dave check >/dev/null || bug "check fails"
