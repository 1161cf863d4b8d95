#!/usr/bin/env bash
# One of two listeners stops, and no other device is at work, so jobs fail. The error leads to a command that names the listener.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,ci,w1,w2 >/dev/null 2>&1 || exit 2
for w in w1 w2; do
  port=$(python3 -c 'import socket; s=socket.socket(); s.bind(("127.0.0.1",0)); print(s.getsockname()[1])') || exit 2
  "$FG" --home $C/users/$w listen 127.0.0.1:$port >/dev/null 2>&1 & last=$!; PIDS="$PIDS $!"; disown
  as admin listener add $w 127.0.0.1:$port || exit 2
done
as admin mkdir /out && as admin rule set /out --readers everyone --writers ci && token=$(as ci token create /out 2>/dev/null) || exit 2
job() { echo x | FORKGUARD_TOKEN=$token "$FG" --home $T/$1 --timeout $2 put - /out/$1; }
job one 30s || exit 2
kill $last; sleep 2
job two 8s 2>$T/err && exit 2
cat $T/err; as admin listener list | tee $T/list
grep -q "listener list" $T/err && grep -q '^w1 .* yes$' $T/list && grep -q '^w2 .* NO$' $T/list
