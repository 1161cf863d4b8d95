#!/bin/bash
# "put -r" must not set its time and mode on a version that a colleague saves while it runs. CONTROL=1 leaves out the race.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mkdir $T/src; echo base >$T/src/a.conf; chmod 644 $T/src/a.conf; touch -d '3 days ago' $T/src/a.conf; as alice put -r $T/src /p || exit 2
touch -d '2 days ago' $T/src/a.conf; head -c 100M /dev/urandom | split -a4 -b 50K - $T/src/z
echo secret >$T/new; chmod 600 $T/new; save() { as bob put $T/new /p/a.conf || exit 2; }
"$FG" --home $C/users/alice put -r $T/src /p & p=$!; PIDS=$p
until [ "$(awk '/^rchar/{print $2}' /proc/$p/io)" -gt 10000000 ]; do [ -e /proc/$p ] || exit 2; sleep .005; done
kill -STOP $p; [ "$CONTROL" = 1 ] || save; kill -CONT $p; wait $p
[ "$CONTROL" = 1 ] && save
as carol get /p/a.conf $T/got || exit 2
[ "$(cat $T/got)" = base ] || [ "$(stat -c '%a %Y' $T/got)" = "$(stat -c '%a %Y' $T/new)" ] && exit 0
echo "the colleague saved its bytes just now with mode 600, and they have: $(stat -c 'mode %a, time %y' $T/got)"; exit 1
