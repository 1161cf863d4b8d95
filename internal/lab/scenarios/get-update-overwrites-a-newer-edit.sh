#!/usr/bin/env bash
# A111. While "get -r --update" fetches a file, the user edits it. That edit must stay. CONTROL=1: it comes before get begins.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,dev >/dev/null 2>&1 || exit 2
mkdir -p $T/src $T/out; head -c 100M /dev/urandom >$T/src/z.db; touch -d '2 days ago' $T/src/z.db; echo base >$T/out/z.db; touch -d '3 days ago' $T/out/z.db
as admin put -r $T/src /p >/dev/null || exit 2
[ -n "$CONTROL" ] && echo edited >$T/out/z.db
"$FG" --home $C/users/dev get -r -u /p $T/out & p=$!; PIDS=$p
if [ -z "$CONTROL" ]; then
  until compgen -G "$T/out/.forkguard-partial-*" >/dev/null; do [ -e /proc/$p ] || exit 2; sleep .002; done
  kill -STOP $p; compgen -G "$T/out/.forkguard-partial-*" >/dev/null || exit 2; echo edited >$T/out/z.db; kill -CONT $p
fi
wait $p || exit 2
echo edited | cmp -s - $T/out/z.db && exit 0
echo "get --update exited with 0 and replaced an edit of today with a file from two days ago"; exit 1
