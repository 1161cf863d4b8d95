#!/bin/bash
# After `revoke dave`, Dave cannot sign on again. If the revocation comes while the service is held up between a newcomer's enrolment and
# his joining the group signon, as by a pause or a slow link, the service then puts the revoked user into that group. He enrols another device and reads.
# Runs only by name: its rounds take minutes.
. "$(dirname "$0")/lib.bash"
cluster
provider
must as alice user admin bob yes
save /plans secret
serve_people bob --timeout 100s
service=$PID
for i in $(seq 60); do
	user=dave$i
	person $user
	login $user --timeout 100s --device laptop &
	first=$!
	# The service runs for a moment at a time, until the user is there.
	while ! control && kill -0 $first 2>/dev/null; do
		python3 -c 'import os, signal, sys, time; p = int(sys.argv[1]); os.kill(p, signal.SIGCONT); time.sleep(.006); os.kill(p, signal.SIGSTOP)' $service
		as alice user list | grep -q "^$user " && break
	done
	control && wait $first
	must as alice revoke $user
	kill -CONT $service
	wait $first 2>/dev/null
	if login $user-again --device other && text=$(as $user-again cat /plans); then
		fault "after \`revoke $user\` had returned, he signed on with another device and read \"$text\": $(as alice user list | awk -v u=$user '$1 == u { print $1, $2, $4, $5 }')"
	fi
	[ $SECONDS -lt 200 ] && ! { control && [ $i = 3 ]; } || break
done
exit 0
