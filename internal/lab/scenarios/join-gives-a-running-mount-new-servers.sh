#!/bin/bash
# A cluster's only node is replaced while Bob is away. He mounts his home. After "join" with a new invitation, that mount must work again.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo hello | as bob put - /f || exit 2
addr=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).249:7400
name=$("$FG" node init $T/new --addr $addr 2>/dev/null) && as alice node add $name 2>$T/added >/dev/null || exit 2
grep '^join' $T/added | cat - $T/new/node.toml >$T/toml; mv $T/toml $T/new/node.toml; cp $C/genesis $T/new/
"$FG" node run $T/new --listen $addr 2>$T/new.log & PIDS="$PIDS $!"; disown
as alice node remove --timeout 120s 0 >/dev/null 2>&1 || exit 2; sleep 2; "$FG" dev down $C >/dev/null 2>&1
[ "$(as alice cat /f)" = hello ] || exit 2
mount_as bob
as bob join "$(as alice invite 2>/dev/null)" >/dev/null 2>&1 || exit 2
[ "$(timeout 60 cat $T/bob/f)" = hello ] || { echo "the mount has not found the new node"; exit 1; }
