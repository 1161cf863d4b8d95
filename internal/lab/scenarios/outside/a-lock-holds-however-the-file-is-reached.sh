#!/bin/bash
# A lock holds among the clients of one gateway (docs/gateway.md). A client with no token for a locked file overwrites it in two ways:
# through the symlink "latest" that the same page recommends, and by sending, in a tagged list, the token of its own lock on the directory.
# RFC 4918 7 locks the file and not one of its URLs, and 7.5 wants that file's own token.
. "$(dirname "$0")/lib.bash"
cluster
gateway
must as alice mkdir /team/v2
must as alice ln -s v2 /team/latest
for name in a b; do save /team/v2/$name held; lock /v2/$name; done
lock /v2/
way=latest proof=(-H "If: <$URL/v2/> ($TOKEN)") wrong=
control && way=v2 proof=()
status=$(ask PUT /$way/a -d stranger)
[ "$(as alice cat /team/v2/a)" = held ] || wrong+=" through a symlink ($status);"
status=$(ask PUT /v2/b "${proof[@]}" -d stranger)
[ "$(as alice cat /team/v2/b)" = held ] || wrong+=" with the token of another lock ($status);"
[ -z "$wrong" ] || fault "a locked file was overwritten$wrong"
