#!/bin/bash
# While a mount, a gateway or the sign-on service holds the
# administrator's home, `approve dave.txt erin.txt` enrols erin alone, prints her twice, and exits with 0.
. "$(dirname "$0")/lib.bash"
cluster
invitation=$(as alice invite 2>/dev/null) || broken invite
for user in dave erin; do
	"$FG" --home "$C/users/$user" join --user $user --device laptop "$invitation" >$user.txt 2>>joined || broken "join: $(<joined)"
done
grep -Eo '\b([0-9a-f]{4}-){7}[0-9a-f]{4}\b' joined >fingerprints
control || start alice gateway /
as alice approve --fingerprints fingerprints dave.txt erin.txt >out 2>&1 || exit 0 # A refusal misleads nobody.
for user in dave erin; do
	as alice user list | grep -q "^$user " || fault "approve exited with 0 and printed \"$(cut -d ' ' -f 1 out)\", but $user is not enrolled"
done
