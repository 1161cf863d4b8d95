#!/usr/bin/env bash
# In a backup, the protected /old has an outdated anchor, and dave's phone was the last to save in the protected /p.
# Ada then revokes the phone and hands over to dave, and the cluster is restored. Appointing him again must change
# neither rule, or nobody could resume. So it is refused until bob, who has no alarm, has saved in /p.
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
ada user admin dave yes 2>$T/said && bug "ada has appointed dave, although that takes an anchor"
grep "would change a rule" $T/said || bug "the refusal says: $(cat $T/said)"
as phone ls / >/dev/null || bug "the refused command has revoked the phone"
echo q | as bob put - /p/g || bug "bob cannot save"
ada user admin dave yes || bug "ada cannot appoint dave"
as dave resume $(as dave resume) || bug "dave cannot resume"
ada recover && ada cat /old/f && ada cat /p/f || bug "ada cannot recover"
as dave check >/dev/null || bug "check fails"
