#!/bin/bash
# A136. An empty --at or --from, as from an unset variable, must be refused, and not mean the present. CONTROL=1 names no snapshot.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo today | as alice put - /src/f || exit 2
at=; [ "$CONTROL" = 1 ] && at=nosuch
as bob get -r --at "$at" /src $T/release 2>/dev/null && wrong="$wrong get"
as bob diff --from "$at" 2>/dev/null && wrong="$wrong diff"
mkdir $T/m; MOUNTS=$T/m; "$FG" --home $C/users/bob mount --at "$at" $T/m 2>/dev/null & PIDS=$!; disown
until mountpoint -q $T/m || [ ! -e /proc/$PIDS ]; do sleep .05; done
rm $T/m/src/f 2>/dev/null && wrong="$wrong mount (where rm removed a present file)"
[ -z "$wrong" ] && exit 0
echo "an empty epoch was taken for the present by:$wrong"; exit 1
