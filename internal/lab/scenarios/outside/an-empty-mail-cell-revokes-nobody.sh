#!/bin/bash
# `user sync` revokes whoever is inactive or not in the file (docs/signon.md), and nobody else. Entra ID's export of users has both
# userPrincipalName and mail, and mail is empty for an account with no mailbox. Bob is in it, enabled, and is revoked with exit code 0.
. "$(dirname "$0")/lib.bash"
cluster
must as alice group add signon bob carol
mail=
control && mail=bob@example.com
printf '%s\r\n' userPrincipalName,displayName,surname,mail,givenName,objectId,userType,jobTitle,department,accountEnabled \
	"alice@example.com,Alice Ames,Ames,alice@example.com,Alice,1,Member,,,True" \
	"bob@example.com,Bob Best,Best,$mail,Bob,2,Member,,,True" \
	"carol@example.com,Carol Cole,Cole,carol@example.com,Carol,3,Member,,,True" >people.csv
works bob || broken "bob does not work at the start"
as alice user sync people.csv --domain example.com >out 2>&1
code=$?
works bob || fault "bob is in the file and enabled, but was revoked (exit $code): $(<out)"
