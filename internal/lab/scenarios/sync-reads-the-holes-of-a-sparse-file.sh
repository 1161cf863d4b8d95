#!/usr/bin/env bash
# A colleague saves a disk image of 4 TiB that holds five bytes. As with "get -r", its holes must not hold up a sync for hours.
. "$(dirname "$0")/two.bash"
echo start >$T/image && truncate -s 4T $T/image || exit 77
as alice put $T/image /team/image || exit 2
"$FG" --home $C/users/bob sync $T/folder /team & syncing=$!; PIDS="$PIDS $!"
while bytes=$(awk '/^rchar/ { print $2 }' /proc/$syncing/io 2>/dev/null) && [ -n "$bytes" ]; do
  ((bytes < 1 << 30)) || { echo "it has read over 1 GiB"; disown; exit 1; }
  sleep .1
done
wait $syncing && [ "$(head -c 5 $T/folder/image)" = start ]
