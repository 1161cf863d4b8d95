#!/bin/bash
# A mount shows the very tree that is synced, so that the source lies inside the target. Exit 0 if --delete refuses, in both directions.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo only | as alice put - /p/sub/f || exit 2
mount_as bob
as alice put -r --delete $T/bob/p/sub /p && exit 1
as alice get -r --delete /p/sub $T/bob/p && exit 1
[ "$(as alice cat /p/sub/f)" = only ]
