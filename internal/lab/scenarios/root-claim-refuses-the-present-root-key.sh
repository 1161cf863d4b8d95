#!/usr/bin/env bash
# Alice replaces the root key, and later loses her laptop. She joins with an invitation that an idle colleague has just made.
# "root claim" must take the present root key. CONTROL=1: the colleague reads something first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as bob ls / || exit 2
as alice root replace root $T/new-root-key >/dev/null 2>&1 || exit 2
[ -z "$CONTROL" ] || as bob ls / || exit 2
as laptop join --user alice --device new "$(as bob invite 2>/dev/null)" >/dev/null 2>&1 || exit 2
as laptop root claim --alone --root-key $T/new-root-key && exit 0
echo "the present root key cannot appoint an administrator"; exit 1
