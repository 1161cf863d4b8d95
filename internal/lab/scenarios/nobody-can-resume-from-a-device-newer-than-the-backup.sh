#!/usr/bin/env bash
# After a backup, the only administrator enrols a new laptop and revokes the old one. The cluster is restored.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
as laptop join --user ada --device new $(ada invite) >$T/request 2>$T/said || exit 2
ada approve --add-device --fingerprint $(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said) $(cat $T/request) >/dev/null || exit 2
as laptop revoke --appointees keep ada/$(ada user list | awk '$1 == "ada" && $2 != "new" { print $2 }') >/dev/null || exit 2
crash 0; empty 0; "$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
head=$(as laptop resume) && as laptop resume $head || bug "the administrator's only device cannot resume"
as laptop cat /a | cmp - $T/saved/a || bug "the new laptop cannot read"
ada --timeout 5s ls / && bug "the revoked laptop works again"
as laptop check >/dev/null || bug "check fails"
