#!/usr/bin/env bash
# Through the gateway, Bob moves a directory over its own parent, which is too large to remove in one update under a quota.
# The MOVE is refused, so it may have changed nothing. CONTROL=1: the parent is small.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice quota set --bytes 10GB alice || exit 2
mkdir -p $T/tree/sub && echo kept >$T/tree/sub/f || exit 2
# Long symlinks cost as much to remove as 150,000 files.
python3 -c 'import os, sys; [os.symlink("x" * 4000, f"{sys.argv[1]}/{i}") for i in range(int(sys.argv[2]))]' $T/tree $([ -n "${CONTROL:-}" ] && echo 10 || echo 6000)
as alice put -r $T/tree /top/tree || exit 2
read -r url < <(exec "$FG" --home $C/users/bob gateway --write /top) || exit 2
PIDS="$PIDS $!"
curl -sSf --noproxy '*' -X MOVE -H "Destination: $url/tree" -H 'Overwrite: T' $url/tree/sub && exit 2
# Nor may one that the servers refuse, as it is between directories with different readers.
as alice mkdir /top/own && as alice rule set /top/own --readers alice,bob --writers alice,bob && echo new | as bob put - /top/own/d/f || exit 2
curl -sSf --noproxy '*' -X MOVE -H "Destination: $url/tree" -H 'Overwrite: T' $url/own/d && exit 2
[ "$(as alice cat /top/tree/sub/f)" = kept ]
