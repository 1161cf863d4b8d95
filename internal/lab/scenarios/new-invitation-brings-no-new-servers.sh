#!/bin/bash
# A cluster's nodes are replaced one by one, as docs/operating.md describes, while Bob's laptop is off. "A later invitation can bring
# new servers" (client.Accept). Exit 0 if Bob works again after `join` with a new invitation.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo hello | as bob put - /f || exit 2
addr=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).250:7400
name=$("$FG" node init $T/new --addr $addr 2>/dev/null) && as alice node add $name 2>$T/added >/dev/null || exit 2
grep '^join' $T/added | cat - $T/new/node.toml >$T/toml; mv $T/toml $T/new/node.toml; cp $C/genesis $T/new/
"$FG" node run $T/new --listen $addr 2>$T/new.log & PIDS=$!; disown
as alice node remove --timeout 80s 0 || exit 2; sleep 2; "$FG" dev down $C
[ "$(as alice cat /f)" = hello ] || exit 2
invitation=$(as alice invite)
# Control: a newcomer gets in with that invitation.
request=$(as dave join --user dave $invitation 2>$T/joined) &&
  as alice approve --fingerprint $(grep -o 'is [-0-9a-f]*:' $T/joined | tr -d : | cut -c4-) $request >/dev/null 2>&1 && as dave ls / >/dev/null || exit 2
as bob join $invitation >/dev/null 2>&1; j=$?; got=$(as bob --timeout 10s cat /f); rc=$?
echo "join exited $j; Bob's next read exited $rc with '$got'"; [ "$got" = hello ] || exit 1
