#!/usr/bin/env bash
# Another program takes the port that "cache serve --listen" is given. The server fails, says why, and prints no address for a build to call.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up && "$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache --writers bob || exit 2
mkdir $T/other; echo forged >$T/other/entry; python3 -m http.server -b 127.0.0.1 -d $T/other 9090 >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
fetch() { curl -sf --noproxy '*' http://127.0.0.1:9090/entry; }
for _ in $(seq 1000); do fetch >/dev/null && break; sleep .1; done
timeout 60 "$FG" --home $C/users/bob cache serve --listen 127.0.0.1:9090 /cache >$T/out 2>$T/err
[ $? = 1 ] && grep -q 'address already in use' $T/err || { echo "the server does not fail: $(cat $T/err)"; exit 1; }
! grep http:// $T/out $T/err || { echo "it has printed a stranger's address"; exit 1; }
