#!/bin/bash
# When `forkguard signon` starts on a home, a `gateway`, `cache serve`, `watch` or
# `listen` that was running there gives the home up, and then waits for as long as the service runs. It keeps its port, so its callers hang with no answer.
# Started in the other order, both work.
. "$(dirname "$0")/lib.bash"
cluster
must as alice mkdir /out
must as alice rule set /out --readers everyone --writers everyone
must as bob settings unattended-tokens yes
save /out/file hello
provider
control && serve_jobs bob /out
start bob gateway /out
gateway=$URL gateway_pid=$PID
[ "$(ask GET /file)" = 200 ] || broken "GET: $(<body)"
if ! control; then
	printf '%s\n' "address = \"127.0.0.1:$(free_port)\"" '[[job]]' 'name = "build"' "issuer = \"$ISSUER\"" 'claims = { repository_id = "74" }' 'paths = ["/out"]' >jobs.toml
	"$FG" --home "$C/users/bob" signon --timeout 10s jobs.toml >address 2>signon.log & # A service that refuses to start does right too.
	sleep 12
fi
URL=$gateway
status=$(ask GET /file -m 45)
[ "$status" = 200 ] || ! kill -0 $gateway_pid 2>/dev/null || fault "the gateway still runs, but a GET gave $status after 45 s: $(tail -n 1 bob.log)"
