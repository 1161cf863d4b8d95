#!/usr/bin/env bash
# After a backup, ada makes dave an administrator and he demotes her. The cluster is restored, so neither is an
# administrator both in its history and in a device's. He must be able to resume with the root key, and not without,
# even if carl, a third administrator, has worked there. Nobody else gains a right, not even erin's lost laptop.
. "$(dirname "$0")/runbook.bash"
enrol() {
  as $1 join --user $1 $(ada invite) >$T/request 2>$T/said || exit 2
  ada approve --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
}
restore() {
  crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
  start 0; ready 0
}
found 0; start 0; ready 0; enrol bob; enrol dave; enrol erin; enrol carl; save a
ada user admin carl yes || exit 2
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
as erin2 join --user erin --device spare $(ada invite) >$T/request 2>$T/said || exit 2
ada approve --add-device --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
ada revoke erin/$(ada user list | awk '$1 == "erin" && $2 != "spare" { print $2 }') >/dev/null || exit 2
ada user admin erin yes && ada user admin dave yes || exit 2
as dave user admin ada no --appointees keep || exit 2
ada ls / && echo x | as bob put - /x || exit 2
restore
as carl user vouch bob no || exit 2
ada ls / && exit 2
mv $C/users/ada.root-key $T/safe || exit 2
as dave resume $(as dave resume) && bug "dave has resumed without the root key"
as carl user list | grep -q '^dave .* admin' && bug "dave has taken office without the root key"
mv $T/safe $C/users/ada.root-key
ada resume $(as dave resume) && bug "a former administrator has resumed"
ada user admin bob yes && bug "a former administrator has appointed somebody who was none"
ada user admin erin yes && bug "a revoked laptop was given an administrator's keys"
as bob user admin dave yes && bug "somebody who never was an administrator has appointed one"
as dave resume $(as dave resume) || bug "dave cannot resume"
as erin --timeout 5s ls / && bug "erin's lost laptop works again"
as carl user list | grep -q '^bob .*no-vouch' || bug "what carl did is undone"
as bob recover --save-again && as bob cat /x || bug "bob cannot recover"
ada recover && ada cat /a | cmp - $T/saved/a || bug "ada cannot recover"
ada user admin bob yes && bug "ada is an administrator again"
as dave check >/dev/null || bug "check fails"
