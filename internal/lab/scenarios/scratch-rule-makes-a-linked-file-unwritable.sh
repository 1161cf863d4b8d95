#!/usr/bin/env bash
# A directory holds a file that has another hard link elsewhere, as build tools make. The directory is then made scratch, with
# everyone as writers. Nobody can write that file there any more, not even an administrator: `put` says "permission
# denied", and on a mount the open and the writes succeed and the data is dropped at close. The nearest promise is B57; no document names this limit.
# Cause: client/change.go:273 marks contents as scratch by their path alone, and mayBeScratch (internal/core/state/scratch.go)
# denies that unless every name is under a scratch rule. CONTROL=1: the same rule without --scratch.
# Open bug: expected to fail.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo old | as bob put - /src/a && as alice mkdir /build || exit 2
mount_as bob; ln $T/bob/src/a $T/bob/build/a || exit 2
flag=--scratch; [ -z "$CONTROL" ] || flag=
as alice rule set /build --writers everyone $flag || exit 0 # refusing the rule would do
for user in bob alice; do
  said=$(echo $user | as $user put - /build/a 2>&1) || { echo "BUG: everyone may write in /build, but $user cannot: $said"; exit 1; }
done
