#!/bin/bash
# `user sync` revokes whoever the file calls inactive (docs/signon.md). The export of users from the Microsoft 365 admin centre, which lists
# Entra ID's accounts, says that under "Block credential". The file is accepted, the leaver stays, nothing is printed, and the exit code is 0.
. "$(dirname "$0")/lib.bash"
cluster
must as alice group add signon bob carol
heading="Block credential"
control && heading=Disabled
printf '%s\r\n' "$heading,City,Department,Display name,First name,Last name,User principal name" \
	False,,,"Alice Ames",Alice,Ames,alice@example.com True,,,"Bob Best",Bob,Best,bob@example.com False,,,"Carol Cole",Carol,Cole,carol@example.com >people.csv
as alice user sync people.csv --domain example.com >out 2>&1 || exit 0
grep -qi 'status\|block credential\|inactive' out && exit 0
works bob && fault "the file calls bob blocked, but he still works; exit 0, and it printed: '$(<out)'"
exit 0
