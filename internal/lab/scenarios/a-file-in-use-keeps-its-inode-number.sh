#!/usr/bin/env bash
# A program has a file open. An administrator removes the rule of the protected directory that it is in.
# The descriptor, the name and the listing must all keep its inode number, or tail -F and SQLite take it for replaced.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /keys && as alice rule set /keys --writers alice --protected && echo key | as alice put - /keys/f || exit 2
mount_as bob
exec 3<$T/bob/keys/f
before=$(stat -c %i $T/bob/keys/f) && as alice rule remove /keys && echo newer | as alice put - /keys/f || exit 2
after="$(stat -c %i $T/bob/keys/f) $(stat -c %i - <&3) $(python3 -c "import os; print(next(os.scandir('$T/bob/keys')).inode())")"
echo "the file was inode $before, and is now $after"
[ "$after" = "$before $before $before" ]
