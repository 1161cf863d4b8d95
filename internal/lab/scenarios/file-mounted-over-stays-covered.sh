#!/usr/bin/env bash
# Alice binds a private file over one of her mount's. Bob edits the covered file. Her next write must stay private.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
mkdir $T/bob/app && echo TOKEN= >$T/bob/app/.env && echo TOKEN=mine >$T/private || exit 2
mount --bind $T/private $T/alice/app/.env || exit 2
echo TOKEN=sample >$T/bob/app/.env && echo TOKEN=secret >$T/alice/app/.env || exit 2
echo "Bob reads $(cat $T/bob/app/.env), and the private file holds $(cat $T/private)"
[ "$(cat $T/bob/app/.env $T/private | xargs)" = "TOKEN=sample TOKEN=secret" ]
