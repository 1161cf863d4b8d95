#!/usr/bin/env bash
# A snapshot has one file under two names in /d. One name is removed. After "restore" of /d they are one file again. B45 and A173.
# CONTROL=1: both names are removed.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as bob; d=$T/bob/d
mkdir $d && echo one >$d/a && ln $d/a $d/b && as alice snapshot add good >/dev/null && rm $d/b || exit 2
[ -z "$CONTROL" ] || rm $d/a
as alice restore --at good /d && echo two >$d/a || exit 2
[ "$(cat $d/b)" = two ] || { echo "after the restore, a and b are two files: b has $(stat -c %h $d/b) link"; exit 1; }
