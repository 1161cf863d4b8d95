#!/usr/bin/env bash
# A111. While "put -r --update" runs, a colleague saves one of its files. That save must stay. CONTROL=1: it comes before put begins.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,dev >/dev/null 2>&1 || exit 2
mkdir -p $T/src; echo base >$T/src/z.conf; touch -d '3 days ago' $T/src/z.conf; as admin put -r $T/src /p >/dev/null || exit 2
echo older >$T/src/z.conf; touch -d '2 days ago' $T/src/z.conf; head -c 200M /dev/urandom | split -a4 -b 50K - $T/src/a
save() { echo newest | as dev put - /p/z.conf >/dev/null || exit 2; }
[ -n "$CONTROL" ] && save
"$FG" --home $C/users/admin put -r -u $T/src /p >/dev/null & p=$!; PIDS=$p
until [ "$(awk '/^rchar/{print $2}' /proc/$p/io)" -gt 10000000 ]; do [ -e /proc/$p ] || exit 2; sleep .005; done
kill -STOP $p; [ -n "$CONTROL" ] || save; kill -CONT $p; wait $p || exit 2
now=$(as dev cat /p/z.conf); [ "$now" = newest ] && exit 0
echo "put --update exited with 0 and replaced a confirmed save of today with a file from two days ago ($now)"; exit 1
