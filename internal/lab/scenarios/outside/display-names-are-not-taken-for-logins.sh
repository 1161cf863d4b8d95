#!/bin/bash
# `user sync` revokes whoever the file calls inactive (docs/signon.md). Okta's Password Health report, its usual list of all accounts, has the
# display name under "User" and the address under "Login". No row is matched: the suspended carol stays, the active bob is revoked, and it exits with 0.
. "$(dirname "$0")/lib.bash"
cluster
must as alice group add signon bob
heading=User
control && heading=Name
printf '%s\r\n' "$heading,Login,Status,Activation Date,Authentication Source,Last Login,Last Password Change" \
	"Alice Ames,alice@example.com,ACTIVE,,Okta,," "Bob Best,bob@example.com,ACTIVE,,Okta,," "Carol Cole,carol@example.com,SUSPENDED,,Okta,," >people.csv
as alice user sync people.csv --domain example.com >out 2>&1
code=$? wrong=
works bob || wrong="the active bob was revoked; "
[ $code = 0 ] && works carol && wrong+="the suspended carol still works; "
[ -z "$wrong" ] || fault "${wrong}exit $code: $(<out)"
