#!/usr/bin/env bash
# "token create" refuses a directory whose keys open others too. The command that it prints mends that, and makes nobody a writer.
. "$(dirname "$0")/lib.bash"
create() { "$FG" --home $C/users/bob token create "/build/bob's out"; }
forkguard() { as alice "$@"; }
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir -p "/build/bob's out" && as alice rule set /build --writers bob || exit 2
create >/dev/null 2>$T/said && { echo "a token for one directory got the keys of the whole tree"; exit 1; }
eval "$(grep 'forkguard rule set' $T/said)" && token=$(create) || { echo "the advice does not help: $(cat $T/said)"; exit 1; }
echo built | FORKGUARD_TOKEN=$token "$FG" --home $T/job put - "/build/bob's out/f" || exit 1
! as carol rm "/build/bob's out/f" || { echo "the advice has made Carol a writer"; exit 1; }
