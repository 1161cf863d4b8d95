#!/bin/bash
# People enrol and revoke devices while the service is killed at random moments. Whoever has failed tries once more.
# That must succeed. Each person must then be in the group signon, the revoked device must be out, and the other must work.
# Run it with the path of the program.
. "$(dirname "$0")/../scenarios/connectors/lib.bash"
cluster
provider
must as alice user admin bob yes
save /plans text
seed=${FORKGUARD_SEED:-$RANDOM}
RANDOM=$seed
serve_people bob --timeout 2m
# across_a_kill MILLISECONDS HOME FLAG... kills the service within that time of a login's start.
across_a_kill() {
	local delay=$((RANDOM % $1)) first
	shift
	login "$@" --timeout 2m &
	first=$!
	sleep "$((delay / 1000)).$(printf %03d $((delay % 1000)))"
	{ kill -KILL $PID && wait $PID; } 2>/dev/null
	wait $first
	first=$?
	serve_people bob --timeout 2m
	[ $first = 0 ] || login "$@" --timeout 2m || fault "seed $seed: after a kill at $delay ms, login $*: $(tail -n 1 login.out)"
}
for user in dave erin fay gus; do
	person $user
	across_a_kill 300 $user-laptop --device laptop
	across_a_kill 300 $user-phone --device phone
	across_a_kill 1500 nobody --revoke laptop
	as alice user list | grep -q "^$user .*signon" || fault "seed $seed: $user is not in the group: $(as alice user list)"
	as $user-laptop cat /plans 2>/dev/null && fault "seed $seed: $user's revoked laptop still reads"
	echo text | as $user-phone put - /$user || fault "seed $seed: $user's phone cannot save"
done
left=$(as bob ls /.signon/.revoking) || broken "ls"
[ -z "$left" ] || fault "seed $seed: revocations are still under way: $left"
