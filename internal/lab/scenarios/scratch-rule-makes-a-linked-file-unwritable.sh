#!/usr/bin/env bash
# A directory holds a file that has another hard link elsewhere, and is then made scratch. Its writers can still write that file. B57.
# CONTROL=1: the same rule without --scratch.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo old | as bob put - /src/a && as alice mkdir /build || exit 2
mount_as bob; ln $T/bob/src/a $T/bob/build/a || exit 2
flag=--scratch; [ -z "$CONTROL" ] || flag=
as alice rule set /build --writers everyone $flag || exit 0 # refusing the rule would do
for user in bob alice; do
  said=$(echo $user | as $user put - /build/a 2>&1) || { echo "BUG: everyone may write in /build, but $user cannot: $said"; exit 1; }
done
