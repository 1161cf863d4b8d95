#!/bin/bash
# A file's inode number must never change. An administrator removes the rule of the protected directory that it is in.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /keys && as alice rule set /keys --writers alice --protected && echo key | as alice put - /keys/f || exit 2
mount_as bob
before=$(stat -c %i $T/bob/keys/f) && as alice rule remove /keys || exit 2
mount_as carol
after=$(stat -c %i $T/carol/keys/f) || exit 2
echo "the file was inode $before, and is now $after"
[ $before = $after ]
