#!/usr/bin/env bash
# A snapshot has a symlink where a protected directory is now. "get -r --delete --at" must not delete the local
# copy of it (A112, A115). CONTROL=1: the directory is not protected.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/tree/v1 && echo x >$T/tree/v1/f && ln -s v1 $T/tree/release || exit 2
as alice put -r $T/tree /app && as alice snapshot add old >/dev/null || exit 2
as alice rm /app/release && as alice mkdir /app/release || exit 2
[ -n "$CONTROL" ] || as alice rule set /app/release --writers alice --protected || exit 2
as bob get -r --delete --at old /app $T/tree; status=$?
[ -L $T/tree/release ] && exit 0
echo "get exited with $status, and deleted a symlink that the snapshot has"; exit 1
