#!/usr/bin/env bash
# A program has two files open that a sync has taken away: one from a private directory, which Alice then removes and excludes, and one
# that she excludes. What it writes later comes back under other names, and must not reach Bob.
. "$(dirname "$0")/two.bash"
as alice mkdir -p /team/keys && as alice rule set /team/keys --readers alice >/dev/null || exit 2
echo secret | as alice put - /team/keys/log && echo one | as alice put - /team/.env && as alice sync $T/folder /team || exit 2
exec 7>>$T/folder/keys/log 8>>$T/folder/.env
synced() { as alice sync "$@" $T/folder /team 7>&- 8>&-; }
as alice rm /team/keys/log && echo two | as bob put - /team/.env && synced || exit 2
rm -r $T/folder/keys; echo secret >&7; echo secret >&8; exec 7>&- 8>&-
synced --exclude /keys --exclude .env
as bob get -r --exclude /keys /team $T/bobs || exit 2
! grep -rl secret $T/bobs || { echo "Bob reads those"; exit 1; }
