#!/usr/bin/env bash
# `token create --ttl 90m` exits with "--ttl must be a positive time, such as 90m or 7d". The flag's help gives the same example.
# Cause: internal/cli/token.go uses the parser of `retention`, which refuses "m" as ambiguous, and hides its message.
# CONTROL=1 asks for 2h.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /out || exit 2
ttl=$("$FG" token create --help | sed -n 's/.*--ttl .*such as \([0-9a-z]*\) .*/\1/p')
[ -z "${CONTROL:-}" ] || ttl=2h
[ -n "$ttl" ] || exit 2
as alice token create --ttl $ttl /out >/dev/null 2>$T/err || { echo "the help's own example, $ttl, is refused: $(head -n 1 $T/err)"; exit 1; }
