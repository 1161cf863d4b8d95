#!/usr/bin/env bash
# A file of 600 KB is to take the place of a directory as large, under a quota of 1 MB. "put -r --delete" must succeed.
# CONTROL=1: the quota is 2 MB.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
quota=1MB; [ -z "$CONTROL" ] || quota=2MB
mkdir -p $T/q/model; head -c 600K /dev/urandom >$T/q/model/part
as alice put -r $T/q /q && as alice quota set --bytes $quota /q || exit 2
rm -r $T/q/model; head -c 600K /dev/urandom >$T/q/model
as alice put -r --delete $T/q /q || as alice put -r --delete $T/q /q || { echo "a tree that fits its quota cannot be put"; exit 1; }
as alice cat /q/model | cmp - $T/q/model || exit 1
