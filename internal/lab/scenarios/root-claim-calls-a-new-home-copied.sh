#!/usr/bin/env bash
# people.md: a home warns when another copy of it has been at work. A new device that takes office with "root claim" has no copy.
# CONTROL=1: an enrolled device claims.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice root add usb $T/key >/dev/null 2>&1 || exit 2
who=bob
[ -n "$CONTROL" ] || { who=dora; as dora join --user dora "$(as alice invite 2>/dev/null)" >/dev/null 2>&1 || exit 2; }
as $who root claim --root-key $T/key 2>$T/err || exit 2
grep 'another copy' $T/err && { echo "a home that was made a moment ago is said to have a twin"; exit 1; }
echo "no false warning"
