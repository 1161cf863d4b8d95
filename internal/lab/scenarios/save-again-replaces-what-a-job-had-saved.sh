#!/usr/bin/env bash
# Bob's saves over two files of a job's are cut off by a restore. He gets back the one, but not the other, which a job has saved since.
. "$(dirname "$0")/lib.bash"
job() { FORKGUARD_TOKEN=$(as alice token create /) "$FG" --home $T/job "$@"; }
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
for file in kept changed; do echo job | job put - /$file || exit 2; done
as bob ls / && "$FG" node backup $C/nodes/0 $T/backup --genesis $C/genesis || exit 2
for file in kept changed; do echo bob | as bob put - /$file || exit 2; done
"$FG" dev down $C; rm -r $C/nodes/0/data
"$FG" node restore $C/nodes/0 $T/backup --genesis $C/genesis && "$FG" dev up $C && as alice resume $(as alice resume) || exit 2
echo later | job put - /changed || exit 2
as bob recover --save-again
[ "$(as bob cat /kept) $(as bob cat /changed)" = "bob later" ] || { as bob ls /; echo "BUG: the wrong versions have the names"; exit 1; }
