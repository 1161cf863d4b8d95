#!/usr/bin/env bash
# B64. A file is moved aside and removed, and a restore loses its large replacement. "recover --save-again" must keep it.
# CONTROL=1: it is removed in its place.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
as bob mkdir /site && echo good | as bob put - /site/app || exit 2
node backup
if [ -n "$CONTROL" ]; then
  as bob rm /site/app || exit 2
else
  as bob mv /site /site.old && as bob rm /site.old/app && as bob mkdir /site || exit 2
fi
head -c 3M /dev/urandom >$T/app; as bob put $T/app /site/app || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
as bob recover --save-again
as alice get -r / $T/got || exit 2
[ -n "$(find $T/got -type f -size +0)" ] || { echo "neither the backup's version nor the new one is left"; exit 1; }
