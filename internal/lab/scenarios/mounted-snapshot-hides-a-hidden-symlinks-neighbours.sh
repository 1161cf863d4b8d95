#!/usr/bin/env bash
# A snapshot has a symlink where a protected directory is now. Its mount reads all else, and lists it before it fails.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/tree/v1 && echo x >$T/tree/v1/f && ln -s v1 $T/tree/release || exit 2
as alice put -r $T/tree /app && as alice snapshot add old >/dev/null || exit 2
as alice rm /app/release && as alice mkdir /app/release && as alice rule set /app/release --writers alice --protected || exit 2
mount_as bob --at old
[ "$(cat $T/bob/app/v1/f)" = x ] && [ "$(ls $T/bob/app/v1)" = f ] || { echo "the symlink hides its neighbour's files"; exit 1; }
names=$(ls $T/bob/app) && { echo "a listing that lacks the symlink succeeds"; exit 1; }
[ "$names" = v1 ] || { echo "the listing has: $names"; exit 1; }
readlink $T/bob/app/release && { echo "the symlink is shown"; exit 1; }
exit 0
