#!/bin/bash
# docs/limits.md ("If one of these is interrupted, run it again"). Past 100,000 grants (4,000 devices and 26 directories with readers of their own),
# a revocation sends the rest of the new keys after its amendment. If the service is killed in between, or its --timeout passes, `login --revoke` fails.
# Run again, it says "is revoked" and exits with 0, but does nothing. Nobody but the administrators can then use the last directories, and nothing says why.
# Runs only by name: it enrols 4,000 devices, which takes minutes.
. "$(dirname "$0")/lib.bash"
cluster
provider
zones=220 devices=500
for i in $(seq $zones); do mkdir -p tree/z$i; done
must as alice put -r tree /teams
for i in $(seq $zones); do must as alice rule set /teams/z$i --readers everyone; done
invitation=$(as alice invite 2>/dev/null) || broken invite
seq $devices | xargs -P 4 -I {} sh -c '"$0" --home homes/{} join --user u{} --device d "$1" >request.{} 2>joined.{}; rm -rf homes/{}' "$FG" "$invitation"
cat request.* >requests
cat joined.* | grep -Eo '\b([0-9a-f]{4}-){7}[0-9a-f]{4}\b' | sort -u >fingerprints
must as alice --timeout 120s approve --fingerprints fingerprints requests
serve_people alice --timeout 120s
service=$PID
person dave
login dave --device laptop || broken "login: $(tail -n 1 login.out)"
save /teams/z$zones/before text bob
echo "set up after $SECONDS s"

if ! control; then
	# The node pauses as the amendment goes into the service's journal, and the service is killed before it has the answer.
	node=$(<"$C/nodes/0/pid")
	login other --timeout 110s --revoke laptop &
	first=$!
	python3 - $service $node <<'PY' || broken "the service wrote no amendment"
import os, signal, sys, time
def written(): return int(open(f"/proc/{sys.argv[1]}/io").read().split("wchar:")[1].split()[0])
before, end = written(), time.time() + 100
while written() - before < 4e6:
    assert time.time() < end
    time.sleep(.001)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
PY
	sleep 1
	{ kill -KILL $service && wait $service; } 2>/dev/null
	kill -CONT $node
	wait $first && broken "the revocation ended before the service was killed"
	echo "first try: $(tail -n 1 login.out)"
	serve_people alice --timeout 120s
	as alice user list | grep -q 'dave .*revoked' || broken "the service was killed too soon"
fi
login other --timeout 110s --revoke laptop || broken "login --revoke: $(tail -n 1 login.out)"
said=$(tail -n 1 login.out)
sleep 5
shut_out=0
for i in 1 $(seq $((zones - 9)) $zones); do
	echo text | as bob --timeout 10s put - /teams/z$i/after 2>error || { shut_out=$((shut_out + 1)); why=$(<error); }
done
[ $shut_out = 0 ] || fault "the repeated login --revoke exited with 0 (\"${said%%.*}\"), but a colleague cannot save in $shut_out of 11 directories: $why"
