#!/usr/bin/env bash
# "token create" takes the --ttl that its help gives as an example. CONTROL=1 asks for 2h.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /out || exit 2
ttl=$("$FG" token create --help | sed -n 's/.*--ttl .*such as \([0-9a-z]*\) .*/\1/p')
[ -z "${CONTROL:-}" ] || ttl=2h
[ -n "$ttl" ] || exit 2
as alice token create --ttl $ttl /out >/dev/null 2>$T/err || { echo "the help's own example, $ttl, is refused: $(head -n 1 $T/err)"; exit 1; }
